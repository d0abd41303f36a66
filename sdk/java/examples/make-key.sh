# shellcheck shell=bash
# Source this to make a key that never leaves a SoftHSM token. It needs Debian's softhsm2 and opensc.
export HSM_MODULE=/usr/lib/softhsm/libsofthsm2.so HSM_PIN=271828
softhsm2-util --init-token --free --label broker --pin "$HSM_PIN" --so-pin 314159
pkcs11-tool --module "$HSM_MODULE" --token-label broker --login --pin "$HSM_PIN" \
    --keypairgen --key-type EC:edwards25519 --label settlement
