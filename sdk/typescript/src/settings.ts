// A client's settings, and the cluster.json that can give them.

import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import { InvalidError } from "./errors.js";
import type { Region } from "./options.js";
import { checkOptions, header } from "./request.js";
import { Cluster } from "./routing.js";
import { Transport } from "./transport.js";

/** What can be set beside a cluster's file. */
export interface FileSettings {
  /** The bearer token, in place of the file's. */
  token?: string;
  /** The region to prefer. By default it is the first that has URLs. */
  region?: Region | undefined;
  /** The time that a call may take, with all its retries. By default 30 s. */
  timeoutMs?: number | undefined;
}

export interface Settings extends FileSettings {
  token: string;
  /** The URLs of East's nodes or gateways. The client uses no others. */
  east?: readonly string[] | undefined;
  west?: readonly string[] | undefined;
  /** The name of the cluster to keep to. By default it is that of the first listed node to answer. */
  cluster?: string | undefined;
  /** The file of the authority that signed the nodes' certificates. By default Node's own are trusted. */
  ca?: string | undefined;
}

export function connect(settings: Settings): Cluster {
  checkOptions(settings, ["east", "west", "token", "region", "cluster", "ca", "timeoutMs"]);
  const east = origins("east", settings);
  const west = origins("west", settings);
  const both = east.find((url) => west.includes(url));
  if (both) throw new InvalidError(`${both} is listed under both regions`);
  const regions = [["east", east] as const, ["west", west] as const].filter(([, urls]) => urls.length > 0);
  if (regions.length === 0) throw new InvalidError("give the URL of at least one node, in east or west");
  if (settings.region === "west") regions.reverse();
  if (settings.region !== undefined && regions[0]?.[0] !== settings.region) {
    throw new InvalidError(`the client has no URL in the region ${settings.region}`);
  }
  const name = settings.cluster === undefined ? undefined : header("cluster", settings.cluster);
  const authorization = `Bearer ${header("token", settings.token)}`;
  return new Cluster(new Transport(readAuthority(settings.ca)), regions, name, authorization);
}

function origins(region: Region, settings: Settings): string[] {
  const listed = settings[region] ?? [];
  if (!Array.isArray(listed)) throw new InvalidError(`${region} must be a list of URLs`);
  const schemes = settings.ca ? ["https:"] : ["http:", "https:"];
  const all = listed.map((text) => {
    const url = URL.canParse(text) ? new URL(text) : undefined;
    if (url && schemes.includes(url.protocol) && url.href === `${url.origin}/`) return url.origin;
    throw new InvalidError(`${text} must be ${schemes.map((scheme) => `${scheme}//HOST:PORT`).join(" or ")}`);
  });
  return [...new Set(all)];
}

function readAuthority(path: string | undefined): Buffer | undefined {
  if (!path) return undefined;
  try {
    const pem = readFileSync(path);
    if (!pem.includes("-----BEGIN CERTIFICATE-----")) throw new Error("it has no certificate in PEM");
    return pem;
  } catch (cause) {
    throw new InvalidError(`the authority's certificate cannot be read from ${path}: ${cause}`, { cause });
  }
}

interface ClusterFile {
  cluster_name?: string;
  token?: string;
  ca?: string;
  regions?: Record<string, { http?: string }[]>;
}

export function readClusterFile(path: string, given: FileSettings): Settings {
  checkOptions(given, ["token", "region", "timeoutMs"]);
  const bytes = readFileSync(path);
  const lacks = (member: string): never => {
    throw new Error(`it lacks "${member}"`);
  };
  try {
    // Windows saves files with a byte order mark, which the decoder drops.
    const file: ClusterFile = JSON.parse(new TextDecoder(bytes[0] === 0xff ? "utf-16le" : "utf-8").decode(bytes));
    const { east, west, ...others } = file.regions ?? lacks("regions");
    const [unknown] = Object.keys(others);
    if (unknown !== undefined) throw new Error(`the region "${unknown}" is neither "east" nor "west"`);
    return {
      ...given,
      east: east?.map((node) => node.http ?? lacks("http")),
      west: west?.map((node) => node.http ?? lacks("http")),
      token: "token" in given ? (given.token as string) : (file.token ?? lacks("token")),
      cluster: file.cluster_name || undefined,
      ca: file.ca ? resolve(dirname(path), file.ca) : undefined,
    };
  } catch (cause) {
    throw new InvalidError(`${path} is not a cluster's file: ${(cause as Error).message}`, { cause });
  }
}
