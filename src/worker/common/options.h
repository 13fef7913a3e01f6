#pragma once

#include <future>
#include <memory>

#include "bake/bake_task.h"
#include "net/transport.h"
#include "protocol/control.pb.h"
#include "protocol/replica_price.h"
#include "store/objects/object_store.h"

namespace ferry {

struct LoadedJob;
class Tracer;
using TracerFactory = std::function<std::shared_ptr<Tracer>(const LoadedJob&, uint16_t worker)>;

struct WorkerOptions {
  std::string name;    // Unique in the farm, and the same after a restart.
  std::string domain;  // Workers with the same label may fail together.
  std::vector<Address> coordinators;
  uint64_t memory = 0;   // At least MemoryBudget::kLeastCap.
  uint32_t threads = 1;  // The size of the runtime's compute pool.
  uint64_t kernel = 0;   // This build's result of kernel_probe().
  // Called, with the reason, if the leader refuses to let this worker join.
  std::function<void(const std::string&)> on_refused;
  uint64_t tls_bytes = 0;  // The part of `memory` that the transport needs for TLS.
  Generator generator;     // For bake tasks that have a recipe in place of a source.
  // The width of the relay grid. With this, a worker has 39 links among 400, and 64 among 1,000.
  uint32_t grid_columns = 24;
  // Names the machine that a worker's address is on. The simulator's addresses do not say.
  std::function<std::string(const Address&)> machine_of = [](const Address& address) {
    return address.substr(0, address.rfind(':'));
  };
  TracerFactory make_tracer;  // If set, it is used in place of BundleTracer.
  // Called, with the reason, once the worker has another number or farm than it began with. Its
  // tickets, routes and duties all name the old ones, so it must be started again, as after a kill.
  std::function<void(const std::string&)> on_new_identity;
  uint32_t probe_microseconds = 0;  // The CPU time of kernel_probe(), which shows its cores' speed.
  // Begins to denoise a block, off the worker's own threads. It is empty if the library is missing.
  std::function<std::future<pb::Response>(pb::DenoiseInput)> denoise;
  OpenStore open_store;  // For a farm that has a store.
  // Only the load simulator changes it, since its regions stand for larger ones.
  double rent_bytes = kRentBytes;
};

}  // namespace ferry
