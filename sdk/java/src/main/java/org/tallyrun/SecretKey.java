package org.tallyrun;

import static java.nio.file.attribute.PosixFilePermission.OWNER_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A party's key in this process's memory. To keep it in a device, use a {@link Pkcs11Signer}. */
public final class SecretKey implements Signer {
  private static final Pattern SEED = Pattern.compile("(?m)^seed *= *\"(\\p{XDigit}{64})\"");
  private static final Pattern OF_A_PARTY = Pattern.compile("(?m)^purpose *= *\"party\"");
  private static final Pattern WELL_KNOWN = Pattern.compile("(?m)^development *= *true");

  private final EdECPrivateKeySpec secret;
  private final PublicKey publicKey;

  private SecretKey(byte[] seed) {
    secret = new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed);
    String hex = HexFormat.of().formatHex(seed);
    publicKey = new PublicKey(Bridge.request("public_key", "seed", hex).asText());
  }

  /** The key with these 32 secret bytes, as RFC 8032 defines it. */
  public static SecretKey fromSeed(byte[] seed) {
    return new SecretKey(seed);
  }

  /** The key of a party of every development network. Everybody knows it. */
  public static SecretKey development(PartyId party) {
    String seed = Bridge.request("development_seed", "party", party).asText();
    return new SecretKey(HexFormat.of().parseHex(seed));
  }

  /**
   * Reads a file that {@code tallyrun keys new} wrote.
   *
   * @throws IOException also if it is not a party's key, or if others have access to it
   */
  public static SecretKey read(Path file) throws IOException {
    if (!Files.exists(file)) {
      // A slip can put the key itself, or a PIN, in the place of its path.
      throw new NoSuchFileException(null, null, "the key file is missing or out of reach");
    }
    String text = Files.readString(file);
    Matcher seed = SEED.matcher(text);
    if (!seed.find() || !OF_A_PARTY.matcher(text).find()) {
      throw new IOException(file + " is not the key file of a party");
    }
    var owners = Set.of(OWNER_READ, OWNER_WRITE, OWNER_EXECUTE);
    if (!WELL_KNOWN.matcher(text).find()
        && !owners.containsAll(Files.getPosixFilePermissions(file))) {
      throw new IOException("others have access to the key; run `chmod 600 " + file + "`");
    }
    return new SecretKey(HexFormat.of().parseHex(seed.group(1)));
  }

  @Override
  public PublicKey publicKey() {
    return publicKey;
  }

  @Override
  public byte[] sign(byte[] message) throws GeneralSecurityException {
    Signature signature = Signature.getInstance("Ed25519");
    signature.initSign(KeyFactory.getInstance("Ed25519").generatePrivate(secret));
    signature.update(message);
    return signature.sign();
  }

  /** Shows the public key alone. */
  @Override
  public String toString() {
    return "SecretKey[" + publicKey + "]";
  }
}
