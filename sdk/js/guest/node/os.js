// `node:os`. A program moves between machines, so it is told nothing about the one that it is on.

export default {
  EOL: "\n",
  arch: () => process.arch,
  availableParallelism: () => 1,
  cpus: () => [],
  endianness: () => "LE",
  homedir: () => "/tmp",
  hostname: () => "localhost",
  machine: () => process.arch,
  networkInterfaces: () => ({}),
  platform: () => process.platform,
  release: () => "",
  tmpdir: () => "/tmp",
  type: () => "Linux",
  version: () => "",
};
