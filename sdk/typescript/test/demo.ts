import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { promisify } from "node:util";

export const runCommand = promisify(execFile);

export interface Demo {
  executable: string;
  /** Holds network.json, trader.key and administrator.key. */
  directory: string;
  consoleUrl: string;
  readText(fileName: string): Promise<string>;
}

/** Builds and starts `kiwara demo` with `flags`. It runs until the calling file's tests have ended. */
export async function startDemo(...flags: string[]): Promise<Demo> {
  const temporaryDirectory = await mkdtemp(join(tmpdir(), "kiwara-test-"));
  const directory = join(temporaryDirectory, "cluster");
  // With -n, Go builds the binary in its cache and prints the path.
  const build = await runCommand("go", ["tool", "-n", "kiwara"], { cwd: new URL("../../..", import.meta.url) });
  const executable = build.stdout.trim();
  // The duration ends the demo even if the test process is killed.
  const demo = spawn(executable, ["demo", "--directory", directory, "--duration", "30m", ...flags], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(demo, "exit");
  after(async () => {
    demo.kill("SIGINT");
    await exited;
    await rm(temporaryDirectory, { recursive: true });
  });
  for await (const line of createInterface(demo.stdout)) {
    const consoleUrl = /^Console: (\S+)/.exec(line)?.[1];
    if (consoleUrl) {
      return { executable, directory, consoleUrl, readText: (fileName) => readFile(join(directory, fileName), "utf8") };
    }
  }
  throw new Error("kiwara demo exited before it printed the console's URL");
}
