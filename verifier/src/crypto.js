// Hashes, signatures and key agreement, as docs/manifest.md and docs/shuffle.md use them.
import { createDecipheriv, createHash, createPrivateKey, createPublicKey, diffieHellman, verify } from "node:crypto";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";

/** @typedef {import("node:crypto").KeyObject} KeyObject */

const curvePrime = 2n ** 255n - 19n;

/** @param {(Buffer | string)[]} parts */
export function sha256(...parts) {
  const hash = createHash("sha256");
  for (const part of parts) hash.update(part);
  return hash.digest();
}

/**
 * The labelled hash H.
 * @param {Buffer} scope
 * @param {string} purpose
 * @param {Buffer[]} data
 */
export const digest = (scope, purpose, ...data) => sha256(`referendum/1 ${purpose}\0`, scope, ...data);

/**
 * @param {"Ed25519" | "X25519"} crv
 * @param {Buffer} key
 */
const importPublic = (crv, key) => createPublicKey({ format: "jwk", key: { kty: "OKP", crv, x: key.toString("base64url") } });

/**
 * @param {"Ed25519" | "X25519"} crv
 * @param {Buffer} secret
 */
export function importSecret(crv, secret) {
  const pkcs8 = Buffer.from(`302e020100300506032b65${crv === "X25519" ? "6e" : "70"}04220420`, "hex");
  return createPrivateKey({ format: "der", type: "pkcs8", key: Buffer.concat([pkcs8, secret]) });
}

/** @param {KeyObject} secret */
export const publicOf = (secret) => Buffer.from(String(secret.export({ format: "jwk" }).x), "base64url");

/** @param {Buffer} point */
const yOf = (point) => bytesToNumberLE(point) % 2n ** 255n;
const smallOrder = new Set(ED25519_TORSION_SUBGROUP.map((point) => yOf(Buffer.from(point, "hex"))));

/**
 * Verifies by the cofactored equation, with canonical encodings and no key of small order.
 *
 * OpenSSL is many times faster than noble, but cofactorless, and it takes any key. Under a sound key,
 * whatever it accepts is valid here too. So noble is asked only about what OpenSSL refuses.
 * @param {Buffer} key
 * @param {Buffer} message
 * @param {Buffer} signature
 */
export function signed(key, message, signature) {
  const y = yOf(key);
  if (y >= curvePrime || smallOrder.has(y)) return false;
  return (
    verify(null, message, importPublic("Ed25519", key), signature) ||
    ed25519.verify(signature, message, key, { zip215: false })
  );
}

/**
 * X25519.
 * @param {KeyObject} secret
 * @param {Buffer} key
 */
export const agree = (secret, key) => diffieHellman({ privateKey: secret, publicKey: importPublic("X25519", key) });

/**
 * Whether an X25519 secret has the one spelling that evidence may hold.
 * @param {Buffer} secret
 */
export const clamped = (secret) => (secret[0] & 7) === 0 && secret[31] >> 6 === 1;

/**
 * The AES-256-GCM key of a text that is sealed to an X25519 key.
 * @param {Buffer} to
 * @param {Buffer} fresh The sender's key.
 * @param {Buffer} agreed
 */
export const sealKey = (to, fresh, agreed) => digest(to, "seal key", fresh, agreed);

/**
 * Gives the text that was sealed to a secret's key with this context, if it was.
 * @param {KeyObject} secret
 * @param {Buffer} context
 * @param {Buffer} sealed
 */
export function unseal(secret, context, sealed) {
  const fresh = sealed.subarray(0, 32);
  const decipher = createDecipheriv("aes-256-gcm", sealKey(publicOf(secret), fresh, agreeOrZero(secret, fresh)), Buffer.alloc(12));
  const plain = decipher.setAAD(context).setAuthTag(sealed.subarray(-16)).update(sealed.subarray(32, -16));
  try {
    return Buffer.concat([plain, decipher.final()]);
  } catch {
    return undefined; // The tag is false.
  }
}

/**
 * @param {KeyObject} secret
 * @param {Buffer} key
 */
function agreeOrZero(secret, key) {
  try {
    return agree(secret, key);
  } catch {
    return Buffer.alloc(32); // OpenSSL refuses the zero that a key of small order gives with every secret.
  }
}

const anySecret = importSecret("X25519", Buffer.alloc(32));

/**
 * Whether an X25519 key has one spelling, and is not of small order.
 * @param {Buffer} key
 */
export const soundExchangeKey = (key) => bytesToNumberLE(key) < curvePrime - 1n && agreeOrZero(anySecret, key).some((byte) => byte !== 0);
