# SU13: passwords, a PIN and a secret key are printed

State: fixed

**Found by** the tester who followed up suspicions from reading the code.

**How it showed.** `tallyrun status` printed the password in a validator's URL. A slip in a URL put its password into the error, and a key's text in `TALLYRUN_KEY` was printed whole, as a path that could not be read.

**Cause.** These were plain strings and paths, and each message had to remember to hide them.

**The same mistake elsewhere.** `config` and `genesis describe` printed a URL's password. A validator printed a TLS key that stood in the place of its path. Python's and Java's `SecretKey.read` repeated
what they were given, and Java's `Network.read` a malformed URL. The parser of arguments repeated a URL whose option was forgotten. A `/` in a password made a host of the user, and a path of the password.

**Fix.**

| Type | Prints |
|---|---|
| `Url`, of a validator or a proxy | Its scheme, host, port and path, and nothing if it is malformed |
| `DatabaseUrl` | Nothing. The driver's reason is given only if it names a known option, and a password that has slipped into a name goes to no server |
| `KeyPath` | The path, if it exists or plainly is one |

For a secret that is given to an option which takes none, `cli/src/secrets.rs` takes it out of the error. That goes by its look, so it misses a bare password or PIN there. So does `KeyPath`, for a short one with a dot in it.

**Test.** `test_no_secret_reaches_an_output_an_error_or_a_log` has 375 cases, for the command line, a validator's config, Python and Java. With the command line and the Python SDK of 0.4.0, 235 showed the mark.
`test_no_other_option_takes_a_secret_key_or_a_url` fails for a new option that it lacks.

**Cost.** Some errors say less: a malformed URL is named by its place in the list, and a database's unknown option not at all. `ConfigError::Url` holds that place. A URL with `@` after its host is refused, and so is a descriptor with a password.
