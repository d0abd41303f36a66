package org.tallyrun;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A development network of real validator processes, by default four. */
final class Devnet implements AutoCloseable {
  /** Only a failing test waits this long. */
  static final Duration PATIENCE = Duration.ofSeconds(60);

  /** What every ordinary account opens with. */
  static final long OPENING_CASH = 100_000_000;

  private static final Path BINARIES = Path.of(System.getProperty("binaries"));

  final Path folder;
  final Network network;
  private final List<Process> processes = new ArrayList<>();
  private final JsonNode validators;

  Devnet(Path folder) throws IOException {
    this(folder, 4);
  }

  Devnet(Path folder, int size) throws IOException {
    this.folder = folder;
    Object[] words = {
      "devnet", "--json", "--validators", size, "--accounts", "5000", "--dir", folder
    };
    Process devnet = start("tallyrun", words);
    try {
      String ready = devnet.inputReader().readLine();
      validators = Json.parse(ready.getBytes(UTF_8), 0).at("/network/validators");
      network = Network.read(folder);
    } catch (IOException | RuntimeException | LinkageError failure) {
      close();
      throw failure;
    }
  }

  Client.Builder client() {
    return Client.builder(network).timeout(PATIENCE);
  }

  void kill(int validator) {
    ProcessHandle process = ProcessHandle.of(validators.get(validator).get("pid").asLong()).get();
    process.destroyForcibly();
    process.onExit().join();
  }

  void signal(int validator, String name) throws IOException, InterruptedException {
    String pid = validators.get(validator).get("pid").asText();
    new ProcessBuilder("kill", "-" + name, pid).start().waitFor();
  }

  /** Replaces a validator with the lab's, and returns where that takes its orders. */
  PrintWriter restartInLab(int validator, long maxLagWork) throws IOException {
    kill(validator);
    Path config = config(validator);
    String setting = "max_lag_work = " + maxLagWork;
    Files.writeString(
        config, Files.readString(config).replaceAll("(?m)^(# )?max_lag_work = .*", setting));
    Process lab = start("tallyrun-lab", "validator", config, validator);
    return new PrintWriter(lab.outputWriter(), true);
  }

  /** Replaces a validator with the lab's, which lies to clients. */
  void corrupt(int validator) throws IOException {
    kill(validator);
    Path config = config(validator);
    start(
        "tallyrun-lab",
        "validator",
        config,
        validator,
        "--liar",
        "client-liar",
        "--gang",
        validator);
  }

  /** Restarts a validator so that it answers reads from parties only. */
  void closeToStrangers(int validator) throws IOException {
    kill(validator);
    Path config = config(validator);
    Files.writeString(config, Files.readString(config).replace("\"anyone\"", "\"parties\""));
    start("tallyrun", "node", "--config", config);
  }

  /** A network that consists of this validator alone, as far as a client knows. */
  Network only(int validator) throws IOException {
    return Network.of(folder.resolve("genesis.json"), List.of(network.validators().get(validator)));
  }

  boolean commandLineVerifies(String proof) throws IOException, InterruptedException {
    Path file = Files.writeString(Files.createTempFile(folder, "proof", ".json"), proof);
    return start("tallyrun", "verify", file, "--network", folder).waitFor() == 0;
  }

  Process start(String program, Object... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(BINARIES.resolve(program).toString()));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.DISCARD);
    builder.environment().put("XDG_STATE_HOME", folder.resolve("state").toString());
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  private Path config(int validator) {
    return folder.resolve("validator-" + validator + "/config.toml");
  }

  @Override
  public void close() {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
  }
}
