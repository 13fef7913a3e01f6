#pragma once

#include "coordinator/blobs/blob_gc.h"
#include "coordinator/blobs/shot_store.h"
#include "coordinator/candidate.h"
#include "simulator/disk.h"
#include "worker/storage/worker_storage.h"

namespace ferry::testing {

// A simulated disk that can also pretend to have had some blobs from the start. Those cannot be
// read, and take no memory.
class StockedDisk final : public Disk {
 public:
  StockedDisk(World& world, simulator::Ledger& ledger, uint32_t number, std::vector<BlobId> stock)
      : disk_(world.timeline, ledger, number), stock_(std::move(stock)) {}

  std::vector<Entry> list(const std::string& folder) const override;
  void read_at(const std::string& name, uint64_t offset, std::span<uint8_t> into) const override {
    disk_.read_at(name, offset, into);
  }
  void write_at(const std::string& name, uint64_t offset, ByteView bytes) override {
    disk_.write_at(name, offset, bytes);
  }
  void commit(const std::string& from, const std::string& to) override { disk_.commit(from, to); }
  void remove(const std::string& name) override { disk_.remove(name); }
  Space space() const override { return disk_.space(); }
  std::chrono::microseconds longest_wait() const override { return {}; }

  simulator::SimulatedDisk& simulated() { return disk_; }

 private:
  simulator::SimulatedDisk disk_;
  std::vector<BlobId> stock_;
};

// The real storage of one worker, and nothing else of it.
struct StorageNode {
  StorageNode(World& world, simulator::Ledger& ledger, WorkerNumber number,
              std::vector<BlobId> stock);

  WorkerOptions options;
  simulator::Process process;
  simulator::SimulatedTransport transport;
  StockedDisk disk;
  BlobStore blobs{disk};
  Endpoint endpoint;
  WorkerContext context{options, process, endpoint, blobs, {options.memory, 1}};
  WorkerStorage storage{context, [](const std::string&) { return nullptr; },
                        [](const std::string&) {}};

  std::map<pb::Request::CallCase, size_t> calls;  // That it has been sent.
  uint64_t bytes_served = 0;
  // If there is one, it sees each answer, and may change it.
  std::function<void(pb::Response&)> meddle;
};

// Such workers, and the real parts of a leader that deal with blobs, on a simulated network.
class StorageFarm {
 public:
  using Stock = std::function<std::vector<BlobId>(WorkerNumber)>;

  // It returns when all the workers are up, so many to each failure domain.
  explicit StorageFarm(WorkerNumber workers, const Stock& stock = {}, WorkerNumber in_a_domain = 1);

  StorageNode& operator[](WorkerNumber worker) { return *nodes_[worker]; }
  void kill(WorkerNumber worker) { nodes_[worker].reset(); }
  // As a new process, with a disk that has just these.
  void restart(WorkerNumber worker, std::vector<BlobId> stock = {});
  size_t count_copies(const BlobId& id) const;
  size_t count_calls(pb::Request::CallCase call) const;

  void run_for(Duration duration);
  // False if that took more than a simulated minute.
  bool run_until(const std::function<bool()>& condition);

  World world;
  // The most that LeaderContext::blob_steps has risen in one tick.
  uint64_t most_steps_in_a_tick = 0;

 private:
  void start(WorkerNumber worker, std::vector<BlobId> stock);
  void hear(WorkerNumber worker);
  void tick();

  const WorkerNumber in_a_domain_;
  simulator::Ledger ledger_{world.timeline};
  Candidate leader_{world, "leader"};
  simulator::SimulatedTransport transport_{world.timeline, world.network, leader_.process,
                                           "leader"};
  Endpoint endpoint_;
  std::vector<std::unique_ptr<StorageNode>> nodes_;
  std::vector<uint64_t> incarnations_;
  uint64_t ticks_ = 0;

 public:
  LeaderContext context{leader_.options, leader_.process, endpoint_, leader_.election};
  Membership membership{context, {}, [this](WorkerNumber w) { directory.forget_worker(w); }};
  BlobDirectory directory{context, membership};
  BlobGc gc{context, membership, directory};
  BlobCopier copier{context, membership, directory};
  std::set<uint32_t> unfinished_jobs;
  ShotStore shots{context, membership, directory};
};

}  // namespace ferry::testing
