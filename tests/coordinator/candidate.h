#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "coordinator/invariants.h"
#include "coordinator/membership/membership.h"
#include "simulator/metadata.h"

namespace ferry::testing {

// Returns the first of these parts' invariants that is false, or nothing.
std::string_view broken_invariant(const auto&... parts) {
  Invariants invariants;
  (invariants.check(parts), ...);
  return invariants.broken();
}

// Simulated time, a network and etcd.
struct World {
  void run_for(Duration duration) { timeline.run_for(duration); }
  void cut(const Address& from, const Address& to) {
    network.cuts[network.cuts.size()] = {{from}, {to}};
  }

  simulator::Timeline timeline{1, false};
  simulator::Hardware hardware;
  simulator::Network network;
  simulator::MetadataCluster etcd;
};

// An Election with nothing behind it.
struct Candidate {
  Candidate(World& world, const std::string& name)
      : options{name, "http://" + name},
        process(world.timeline, world.hardware, 0, [](const std::string&) {}),
        metadata(world.timeline, world.network, world.etcd, process, name),
        transport(world.timeline, world.network, process, name),
        election(options, process, metadata, transport,
                 {[this](const Election::Entries& read) { entries = read; }, [] {}}) {
    options.address = name;
    transport.listen({[](ByteView) {}, [](const Address&) {}});
  }

  bool leads() const { return election.term() != 0; }

  CoordinatorOptions options;
  simulator::Process process;
  simulator::SimulatedMetadata metadata;
  simulator::SimulatedTransport transport;
  Election::Entries entries;  // As they were when it was last elected.
  Election election;
};

// A leader's membership, with a worker in each of the domains given, all of them up.
class TestMembership {
 public:
  explicit TestMembership(const std::vector<std::string>& domains) {
    world_.run_for(1s);
    for (const std::string& domain : domains) {
      const std::string name = fmt::format("worker-{}", heartbeats_.size());
      pb::Heartbeat& heartbeat = heartbeats_[static_cast<WorkerNumber>(heartbeats_.size())];
      heartbeat.set_free_bytes(kGigabyte);
      heartbeat.set_volume(hash_text(name));
      heartbeat.set_term(1);
      pb::WorkerRecord& worker = *heartbeat.mutable_worker();
      worker.set_name(name);
      worker.set_address(name);
      worker.set_domain(domain);
      worker.set_memory(kGigabyte);
      worker.set_threads(1);
      worker.set_incarnation(1);
    }
    run_for(1s);
  }

  const Membership& get() const { return membership_; }
  Membership& get() { return membership_; }
  LeaderContext& context() { return context_; }
  CoordinatorOptions& options() { return leader_.options; }
  pb::Heartbeat& heartbeat(WorkerNumber worker) { return heartbeats_[worker]; }

  // From now on a probe finds every worker's process there.
  void open_ports() {
    for (const auto& [worker, heartbeat] : heartbeats_) {
      ports_
          .emplace_back(world_.timeline, world_.network, leader_.process,
                        heartbeat.worker().address())
          .listen({});
    }
  }

  void close_ports() { ports_.clear(); }

  void restart(WorkerNumber worker) {
    pb::WorkerRecord& record = *heartbeat(worker).mutable_worker();
    record.set_incarnation(record.incarnation() + 1);
    run_for(1s);
  }

  // By default, for long enough to be called down.
  void silence(WorkerNumber worker, Duration duration = 4s) {
    heartbeats_.erase(worker);
    run_for(duration);
  }

  // It is then down, and has been silent for less than kRestartTime.
  void stop(WorkerNumber worker) {
    heartbeat(worker).set_goodbye(true);
    run_for(200ms);
    silence(worker, 200ms);
  }

  void run_for(Duration duration) {
    for (; duration > Duration{}; duration -= 200ms) {
      for (const auto& entry : heartbeats_) membership_.hear(entry.second);
      world_.run_for(200ms);
      membership_.review();
      EXPECT_EQ(broken_invariant(membership_, context_.disks, context_.holds), "");
    }
  }

 private:
  World world_;
  Candidate leader_{world_, "leader"};
  Endpoint endpoint_{leader_.process, leader_.transport, {}};
  LeaderContext context_{leader_.options, leader_.process, endpoint_, leader_.election};
  Membership membership_{context_, {}, [](WorkerNumber) {}};
  std::map<WorkerNumber, pb::Heartbeat> heartbeats_;
  std::deque<simulator::SimulatedTransport> ports_;
};

}  // namespace ferry::testing
