#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "net/transport.h"
#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// What a worker knows of the farm and of its own place in it, from the newest leader's plans.
struct ClusterView {
  struct Peer {
    Address address;
    uint32_t session = 0;
    bool drained = false;
    bool is_no_relay = drained;
    bool is_relieved = false;

    friend bool operator==(const Peer&, const Peer&) = default;
  };

  Address leader;
  uint64_t farm = 0;
  WorkerNumber number = kNoWorker;
  uint16_t session = 0;
  // The workers that are up, by number and by address. `set_live_workers` changes both.
  std::map<WorkerNumber, Peer> live_workers;
  std::unordered_map<Address, WorkerNumber> live_numbers;
  std::vector<uint32_t> lineup;      // The numbers of the jobs being traced, by priority.
  std::vector<uint32_t> brief_jobs;  // The jobs of the lineup that have little work left.

  void set_live_workers(std::map<WorkerNumber, Peer> workers) {
    live_workers = std::move(workers);
    live_numbers.clear();
    for (const auto& [worker, peer] : live_workers) live_numbers[peer.address] = worker;
  }

  bool is_tracing() const { return !lineup.empty(); }
  bool is_drained() const {
    const auto self = live_workers.find(number);
    return self != live_workers.end() && self->second.drained;
  }
  bool is_relieved(WorkerNumber worker) const {
    const auto peer = live_workers.find(worker);
    return peer != live_workers.end() && peer->second.is_relieved;
  }
  // Returns null if the worker is not up.
  const Address* address_of(uint32_t worker) const {
    const auto found = live_workers.find(static_cast<WorkerNumber>(worker));
    return found == live_workers.end() ? nullptr : &found->second.address;
  }
  // Returns kNoWorker if no worker that is up has that address.
  WorkerNumber number_of(const Address& address) const {
    const auto found = live_numbers.find(address);
    return found == live_numbers.end() ? kNoWorker : found->second;
  }

  // Scales a timeout that suits a small farm to this farm's size. On a big farm messages queue for
  // longer, some link is always slow, and a false timeout makes every worker retry its work.
  Duration stretched(Duration timeout) const {
    return timeout * static_cast<int>(clamp<size_t>(live_workers.size(), 40, 200)) / 40;
  }
};

}  // namespace ferry
