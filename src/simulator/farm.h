#pragma once

#include "coordinator/coordinator.h"
#include "coordinator/gateway/gateway.h"
#include "simulator/disk.h"
#include "simulator/metadata.h"
#include "simulator/object_store.h"
#include "simulator/scenario.h"
#include "simulator/sightings.h"
#include "worker/worker.h"

namespace ferry::simulator {

struct OutputFolder;

struct Machine {
  enum class Role { kWorker, kCoordinator };

  // The real role, and all that it is handed.
  struct Running {
    Running(Timeline& timeline, Network& network, MetadataCluster& etcd, const Machine& machine,
            Process::Logger logger)
        : process(timeline, machine.hardware, machine.drift, std::move(logger),
                  &machine.disk.latency, machine.name),
          transport(timeline, network, process, machine.name),
          metadata(timeline, network, etcd, process, machine.name) {}

    Process process;
    SimulatedTransport transport;
    SimulatedMetadata metadata;
    std::optional<Worker> worker;
    std::optional<SimulatedTransport> gateway_transport;
    std::optional<Gateway> gateway;
    std::optional<Coordinator> coordinator;
    Lifetime lifetime;
  };

  const Role role;
  const std::string name;  // And its address.
  const std::string domain;
  const int drift;
  Hardware hardware;
  SimulatedDisk disk;
  std::unique_ptr<Running> running;
  uint64_t memory = 0;
  TracerFactory make_tracer;
  uint32_t starts = 0;
  bool has_notice = false;  // It is about to be taken away, so no new copy on it is any use.
  bool is_retired = false;  // It was drained, and then stopped for good.
  bool gone = false;        // For good.
  Time suspect_until{};     // Till then, a leader may be right to do without it.
};

// The simulated machines and their network, and the ground truth about them.
class Farm {
 public:
  enum class Crash { kKill, kPowerLoss };

  Farm(Timeline& timeline, const Scenario& scenario, Sightings& sightings);

  Machine& add(Machine::Role role);
  // Neither does anything to a machine that is that way already.
  void start(Machine& machine);
  void crash(Machine& machine, Crash crash);
  void lose(Machine& machine);

  std::deque<Machine>& machines() { return machines_; }
  // Those that are not gone for good.
  std::vector<Machine*> remaining(Machine::Role role);
  // Or the last to have led.
  Machine& leader();

  // Whether the outcast leaves one failure domain.
  bool is_down_to_one();

  // Call it after each fault, and a few times a second, once the farm has formed.
  void note_health();
  // Whether two failure domains have it, counting copies that faults took. One copy will do only if
  // the farm began with one worker.
  bool was_kept_apart(Ledger::Item item) const {
    return are_enough(ledger_.holders_but_for_faults(item));
  }
  // The same, but two copies in one domain will do if, at some time since it was made, the farm may
  // have had no other.
  bool was_made_safe(Ledger::Item item) const;
  // Whether a job may have gone on with one copy of it, because the farm may have had one worker:
  // for 30 s on end, unless it began with two at most.
  bool was_made_alone(Ledger::Item item) const;
  bool is_safe(Ledger::Item item) const;
  // Whether a fault may explain a missing copy: it took one since then, or has damaged one.
  bool has_suffered(const BlobId& blob, Time since) const;
  bool has(uint32_t disk, Ledger::Item item) const { return ledger_.holders(item).contains(disk); }
  // As `was_made_safe`, but neither that disk nor a retired one counts.
  bool is_safe_without(uint32_t disk, Ledger::Item item) const;
  std::vector<std::string> holders(Ledger::Item item) const;
  // An intact copy in the store, or: on any disk; on any but that of an outcast which no
  // coordinator is sure to be able to read; on that of a worker that is running.
  bool survives(Ledger::Item item) const {
    return bucket.has(item) || !ledger_.holders(item).empty();
  }
  bool is_recoverable(Ledger::Item item) const;
  bool is_at_hand(Ledger::Item item) const;
  // A running worker has a file of that name, and may not know that it is damaged.
  bool seems_at_hand(const BlobId& blob) const;

  Network network;
  MetadataCluster etcd;
  Bucket bucket;
  Bucket moved_bucket;                    // At the location "moved".
  std::string store_location;             // What coordinators are given when they start.
  std::shared_ptr<OutputFolder> outputs;  // If the scenario has sequences.
  // If it is set, a machine's way to the store is this one, so that two farms can share a bucket.
  std::function<std::unique_ptr<ObjectStore>(Machine&)> connect_to_store;
  std::function<void(CoordinatorOptions&)> configure = [](CoordinatorOptions&) {};
  std::function<void(WorkerOptions&)> configure_worker = [](WorkerOptions&) {};
  const Machine* outcast = nullptr;  // A worker that the jobs must finish without.
  bool hears_lies = false;  // So a role that finds nonsense, or is turned away, has no bug.
  std::optional<Time> last_removal;  // When the janitor last asked for one.

 private:
  bool is_ailing(const Machine& machine) const;
  bool are_enough(const Ledger::Disks& disks) const;
  void hear(const Machine& machine, const std::string& line);

  Timeline& timeline_;
  const Scenario& scenario_;
  Sightings& sightings_;
  Random hardware_{timeline_.seed()};  // Each machine in turn draws its threads and its clock.
  Ledger ledger_;
  Time last_cramped_{};     // The sound workers were not in two domains.
  Time last_in_company_{};  // Two workers were sound.
  Time last_alone_{};       // The farm may have had the right to keep one copy.
  uint32_t workers_ = 0;
  std::deque<Machine> machines_;  // By the number of their disks.
};

}  // namespace ferry::simulator
