#include "cli/local_farm/farm_plan.h"

#include <fmt/format.h>

#include <random>

#include "base/hash.h"
#include "cli/installation.h"
#include "cli/local_farm/etcd_members.h"
#include "cli/local_farm/memory_cgroup.h"

namespace ferry {
namespace {

constexpr size_t kEtcdMembers = 3;
constexpr size_t kCoordinators = 2;

// Where each kind of port starts among the farm's.
constexpr size_t kHttpPorts = 0;
constexpr size_t kCoordinatorPorts = kHttpPorts + kCoordinators;
constexpr size_t kEtcdClientPorts = kCoordinatorPorts + kCoordinators;
constexpr size_t kEtcdPeerPorts = kEtcdClientPorts + kEtcdMembers;
constexpr size_t kWorkerPorts = kEtcdPeerPorts + kEtcdMembers;

constexpr const char* kLoopback = "127.0.0.1";

// All of 127.0.0.0/8 is loopback. etcd's members cannot change their ports while they are down, so
// they get an address that no other farm will want.
std::string own_loopback_host() {
  std::random_device random;
  return fmt::format("127.{}.{}.{}", 1 + random() % 254, random() % 256, 1 + random() % 254);
}

std::vector<std::string> addresses(const std::string& scheme, const std::string& host,
                                   const PortBlocks& ports, size_t first, size_t count) {
  std::vector<std::string> all;
  for (size_t i = 0; i < count; ++i) {
    all.push_back(scheme + HostPort{host, ports.port(first + i)}.text());
  }
  return all;
}

std::string with_commas(const std::vector<std::string>& items) {
  return fmt::format("{}", fmt::join(items, ","));
}

FarmProcess& add_process(FarmRecord& farm, const std::string& role, size_t number) {
  const std::string name = fmt::format("{}-{}", role, number);
  farm.processes.push_back(
      {role, name, farm.dir + "/" + name, farm.dir + "/logs/" + name + ".log"});
  return farm.processes.back();
}

void add_options(Command& command,
                 std::initializer_list<std::pair<const char*, std::string>> options) {
  for (const auto& [name, value] : options) command.insert(command.end(), {name, value});
}

void add_etcd(FarmRecord& farm, const std::vector<std::string>& client_urls) {
  std::vector<std::string> cluster;
  for (size_t i = 0; i < kEtcdMembers; ++i) {
    cluster.push_back(fmt::format("etcd-{}=http://{}", i, farm.etcd_peers.at(i)));
  }
  for (size_t i = 0; i < kEtcdMembers; ++i) {
    FarmProcess& etcd = add_process(farm, "etcd", i);
    std::vector<std::string> others = client_urls;
    std::erase(others, client_urls[i]);
    etcd.command = {own_program(), "etcd"};
    add_options(etcd.command,
                {{"--others", with_commas(others)}, {"--formed", etcd_formed_mark(farm)}});
    etcd.command.insert(etcd.command.end(), {"--", find_etcd(), "--pre-vote"});
    add_options(etcd.command, {{"--name", etcd.name},
                               {"--data-dir", etcd.data_dir},
                               {"--listen-client-urls", client_urls[i]},
                               {"--advertise-client-urls", client_urls[i]},
                               {"--listen-peer-urls", "http://" + farm.etcd_peers[i]},
                               {"--initial-advertise-peer-urls", "http://" + farm.etcd_peers[i]},
                               {"--initial-cluster", with_commas(cluster)},
                               {"--auto-compaction-mode", "periodic"},
                               {"--auto-compaction-retention", "1m"},
                               // It keeps every write since its last snapshot in memory.
                               {"--snapshot-count", "5000"},
                               {"--logger", "zap"}});
  }
}

void add_workers(FarmRecord& farm, const PortBlocks& ports, const std::string& coordinators) {
  const FarmSettings& settings = farm.settings;
  const std::filesystem::path cgroup = settings.cgroups ? own_memory_cgroup() : "";
  const auto listen = addresses("", kLoopback, ports, kWorkerPorts, settings.workers);
  for (size_t i = 0; i < settings.workers; ++i) {
    FarmProcess& worker = add_process(farm, "worker", i);
    worker.command = {own_program(), "worker"};
    add_options(worker.command, {{"--name", worker.name},
                                 {"--data-dir", worker.data_dir},
                                 {"--listen", listen[i]},
                                 {"--coordinators", coordinators},
                                 {"--memory", std::to_string(settings.worker_memory)},
                                 {"--threads", std::to_string(settings.worker_threads)},
                                 {"--domain", worker.name}});
    if (settings.cgroups) {
      worker.cgroup =
          cgroup / fmt::format("ferry-{:08x}-{}", hash_text(farm.dir) >> 32, worker.name);
    }
  }
}

}  // namespace

size_t ports_needed(const FarmSettings& settings) { return kWorkerPorts + settings.workers; }

void plan_farm(FarmRecord& farm, const PortBlocks& ports) {
  if (farm.etcd_peers.empty()) {
    farm.etcd_peers = addresses("", own_loopback_host(), ports, kEtcdPeerPorts, kEtcdMembers);
  }
  const std::string etcd_host = HostPort::parse(farm.etcd_peers.front()).host;
  const auto etcd_urls = addresses("http://", etcd_host, ports, kEtcdClientPorts, kEtcdMembers);
  const auto listen = addresses("", kLoopback, ports, kCoordinatorPorts, kCoordinators);
  const auto http = addresses("", kLoopback, ports, kHttpPorts, kCoordinators);
  farm.port_blocks = ports.blocks();
  farm.coordinator_urls = addresses("http://", kLoopback, ports, kHttpPorts, kCoordinators);

  farm.processes.clear();
  add_etcd(farm, etcd_urls);
  for (size_t i = 0; i < kCoordinators; ++i) {
    FarmProcess& coordinator = add_process(farm, "coordinator", i);
    coordinator.command = {own_program(), "coordinator"};
    add_options(coordinator.command, {{"--name", coordinator.name},
                                      {"--listen", listen[i]},
                                      {"--http", http[i]},
                                      {"--etcd", with_commas(etcd_urls)}});
  }
  add_workers(farm, ports, with_commas(listen));
}

}  // namespace ferry
