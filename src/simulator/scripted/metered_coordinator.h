#pragma once

#include "coordinator/coordinator.h"
#include "simulator/metadata.h"

namespace ferry::simulator {

// What a coordinator's loop has done. The times are real CPU time; the rest are counts, and are the
// same on any machine.
struct LoopCost {
  Duration busy{};
  Duration longest_callback{};
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t most_bytes_sent_by_a_callback = 0;
  uint64_t etcd_bytes_read = 0;
  uint64_t etcd_bytes_written = 0;
};

// A real Coordinator on simulated time, with a meter on every way into and out of its loop.
class MeteredCoordinator final : private Runtime, private Transport, private Metadata {
 public:
  MeteredCoordinator(Timeline& timeline, Network& network, MetadataCluster& etcd,
                     const CoordinatorOptions& options, LoopCost& cost);

  void handle(pb::ApiRequest request, Reply::Answer answer);
  Process& process() { return process_; }

 private:
  void run_metered(const Task& task);
  Task metered(Task task);

  Instant now() const override { return process_.now(); }
  double unix_seconds() const override { return process_.unix_seconds(); }
  uint64_t random() override { return process_.random(); }
  Usage usage() const override { return process_.usage(); }
  void after(Duration delay, Task task) override {
    process_.after(delay, metered(std::move(task)));
  }
  void run_in(Pool pool, Task work, Task done) override {
    process_.run_in(pool, std::move(work), metered(std::move(done)));
  }
  void write_log(const LogEntry& entry) override { process_.write_log(entry); }

  const Address& address() const override { return transport_.address(); }
  void listen(Handlers handlers) override;
  void send(const Address& to, Bytes message) override;
  void disconnect(const Address& to) override { transport_.disconnect(to); }
  void probe(const Address& to, std::function<void(bool)> done) override {
    transport_.probe(to, std::move(done));
  }
  size_t backlog() const override { return transport_.backlog(); }
  size_t backlog(const Address& to) const override { return transport_.backlog(to); }
  LinkTroubles troubles() const override { return transport_.troubles(); }
  std::vector<LinkSample> sample_links() override { return {}; }

  void transact(Transaction transaction, Done done) override;

  LoopCost& cost_;
  Hardware hardware_;
  Process process_;
  SimulatedTransport transport_;
  SimulatedMetadata metadata_;
  Coordinator coordinator_;
};

}  // namespace ferry::simulator
