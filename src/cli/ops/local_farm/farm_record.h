#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "cli/ops/secrets.h"

namespace ferry {

using Command = std::vector<std::string>;  // A program's absolute path, and its arguments.

struct FarmSettings {
  uint32_t workers = 0;
  uint64_t worker_memory = 512 * kMegabyte;
  uint32_t worker_threads = 1;
  std::string replicas = "on";
  // With this the kernel enforces each worker's cap, as a real machine would. It is off because it
  // needs root or a delegated cgroup. Turn it on to test or measure memory.
  // journal/sockets-disk-and-allocator.md says what such a cap counts.
  bool cgroups = false;
  // This gives the farm a key, TLS and tokens, whose costs are at NodeOptions::secrets. It is off
  // because a local farm listens only on loopback. Turn it on if the machine has other users, or to
  // try a studio's setup. See journal/security.md.
  bool secure = false;
  uint32_t copies = 2;
  std::string store;  // This and the next are as in CoordinatorOptions.
  std::string outputs;
};

struct FarmProcess {
  std::string role;
  std::string name;
  std::string data_dir;
  std::string log;
  Command command;  // It names its farm, so it is unique on the machine.
  std::string cgroup;
  pid_t pid = 0;
};

// What farm.json holds: all that clients need, and all that it takes to stop or restart the farm.
struct FarmRecord {
  static std::filesystem::path path_in(const std::filesystem::path& dir) {
    return dir / "farm.json";
  }
  // Nothing if there is no such file. Throws BadInput if it is not a local farm's.
  static std::optional<FarmRecord> read(const std::filesystem::path& dir);
  // Nothing in either case, since a folder's farm.json may be a client's, or somebody else's.
  static std::optional<FarmRecord> find(const std::filesystem::path& dir);
  void write() const;

  Secrets secrets() const { return Secrets(std::filesystem::path(dir) / "secrets"); }
  std::optional<Tls> tls() const;

  std::string dir;  // Absolute.
  FarmSettings settings;
  std::vector<uint16_t> port_blocks;
  std::vector<std::string> etcd_peers;  // HOST:PORT. They are in etcd's data, so they never change.
  FarmAddress address;                  // If the farm is secure, with an operator's token.
  std::vector<FarmProcess> processes;
};

}  // namespace ferry
