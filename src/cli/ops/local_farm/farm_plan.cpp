#include "cli/ops/local_farm/farm_plan.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "base/system/installation.h"
#include "cli/ops/etcd/member.h"
#include "cli/ops/local_farm/memory_cgroup.h"

namespace ferry {
namespace {

constexpr size_t kCoordinators = 2;

// Where each kind of port starts among the farm's.
constexpr size_t kHttpPorts = 0;
constexpr size_t kCoordinatorPorts = kHttpPorts + kCoordinators;
constexpr size_t kEtcdClientPorts = kCoordinatorPorts + kCoordinators;
constexpr size_t kEtcdPeerPorts = kEtcdClientPorts + kEtcdMembers;
constexpr size_t kGatewayPorts = kEtcdPeerPorts + kEtcdMembers;
constexpr size_t kWorkerPorts = kGatewayPorts + kCoordinators;

constexpr const char* kLoopback = "127.0.0.1";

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

void add_etcd(FarmRecord& farm, const std::string& ferry, const std::vector<EtcdMember>& members) {
  std::vector<std::string> all;
  for (const EtcdMember& member : members) all.push_back(member.text());
  for (size_t i = 0; i < members.size(); ++i) {
    FarmProcess& etcd = add_process(farm, "etcd", i);
    etcd.command = {ferry, "etcd"};
    add_options(etcd.command, {{"--name", etcd.name},
                               {"--data-dir", etcd.data_dir},
                               {"--members", with_commas(all)},
                               {"--listen-peer-urls", members[i].peer_url()},
                               {"--listen-client-urls", members[i].client_url()},
                               {"--program", find_etcd()}});
  }
}

void add_workers(FarmRecord& farm, const std::string& ferry, const PortBlocks& ports,
                 const std::string& coordinators) {
  const FarmSettings& settings = farm.settings;
  const std::filesystem::path cgroup = settings.cgroups ? own_memory_cgroup() : "";
  const auto listen = addresses("", kLoopback, ports, kWorkerPorts, settings.workers);
  for (size_t i = 0; i < settings.workers; ++i) {
    FarmProcess& worker = add_process(farm, "worker", i);
    worker.command = {ferry, "worker"};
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

// The farm's own token is issued anew if it has been revoked, or `up` could not see the farm.
void secure(FarmRecord& farm) {
  const Secrets secrets = farm.secrets();
  const std::string etcd_host = HostPort::parse(farm.etcd_peers.front()).host;
  // Whoever renews the certificate cannot be expected to know the address that was drawn for etcd.
  if (farm.address.token.empty() || !secrets.is_whole() || !secrets.tls().certifies(etcd_host))
    secrets.make({"localhost", etcd_host});
  farm.address.authority = secrets.authority();
  if (secrets.tokens().bearer_of(farm.address.token)) return;
  pb::Caller owner;
  owner.set_name("operator");
  owner.set_role(pb::Caller::OPERATOR);
  farm.address = secrets.admit(owner, farm.address.coordinators);
}

}  // namespace

size_t ports_needed(const FarmSettings& settings) { return kWorkerPorts + settings.workers; }

void plan_farm(FarmRecord& farm, const std::string& ferry, const PortBlocks& ports) {
  if (farm.etcd_peers.empty()) {
    // etcd's members cannot change their ports while they are down, so no other farm may take them.
    farm.etcd_peers = addresses("", own_loopback_host(), ports, kEtcdPeerPorts, kEtcdMembers);
  }
  farm.address.coordinators = addresses(farm.settings.secure ? "https://" : "http://", kLoopback,
                                        ports, kHttpPorts, kCoordinators);
  if (farm.settings.secure) secure(farm);
  std::vector<EtcdMember> members;
  std::vector<std::string> etcd_urls;
  for (size_t i = 0; i < kEtcdMembers; ++i) {
    const HostPort peer = HostPort::parse(farm.etcd_peers.at(i));
    members.push_back({fmt::format("etcd-{}", i),
                       peer,
                       {peer.host, ports.port(kEtcdClientPorts + i)},
                       farm.tls()});
    etcd_urls.push_back(members.back().client_url());
  }
  const auto listen = addresses("", kLoopback, ports, kCoordinatorPorts, kCoordinators);
  const auto http = addresses("", kLoopback, ports, kHttpPorts, kCoordinators);
  farm.port_blocks = ports.blocks();

  farm.processes.clear();
  add_etcd(farm, ferry, members);
  for (size_t i = 0; i < kCoordinators; ++i) {
    FarmProcess& coordinator = add_process(farm, "coordinator", i);
    coordinator.command = {ferry, "coordinator"};
    add_options(coordinator.command,
                {{"--name", coordinator.name},
                 {"--listen", listen[i]},
                 {"--http", http[i]},
                 {"--gateway-port", std::to_string(ports.port(kGatewayPorts + i))},
                 {"--etcd", with_commas(etcd_urls)},
                 {"--replicas", farm.settings.replicas},
                 {"--rotate-logs", farm.dir + "/logs"}});
    if (!farm.settings.store.empty())
      add_options(coordinator.command, {{"--store", farm.settings.store}});
    if (!farm.settings.outputs.empty())
      add_options(coordinator.command, {{"--outputs", farm.settings.outputs}});
    if (farm.settings.copies != FarmSettings().copies)
      add_options(coordinator.command, {{"--copies", std::to_string(farm.settings.copies)}});
  }
  add_workers(farm, ferry, ports, with_commas(listen));
  if (!farm.settings.secure) return;
  for (FarmProcess& process : farm.processes) {
    add_options(process.command, {{"--secrets", farm.secrets().folder()}});
  }
}

}  // namespace ferry
