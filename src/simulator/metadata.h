#pragma once

#include "simulator/network.h"
#include "store/metadata.h"

namespace ferry::simulator {

// The etcd cluster, as one linearizable map. The loss of a member shows as an outage, or as doubt.
class MetadataCluster {
 public:
  static constexpr const char* kAddress = "etcd";

  // Throws a Violation if etcd would find it too big.
  TransactionOutcome apply(const Transaction& transaction, const Address& from);
  const std::map<std::string, std::string>& entries() const { return entries_; }
  void go_back_to(std::map<std::string, std::string> entries) { entries_ = std::move(entries); }
  const Address& last_writer() const { return last_writer_; }

  Duration latency = 2ms;
  // The chance that a transaction's answer never comes. It may have been applied, or be so later.
  float doubt = 0;
  // If it is set, it hears of each key that is written or erased, before the writer does.
  std::function<void(const std::string& key, bool is_erased)> on_write;

 private:
  bool holds(const Transaction::Condition& condition) const;

  std::map<std::string, std::string> entries_;
  Address last_writer_;
};

// One coordinator's way to the cluster, over the network.
class SimulatedMetadata final : public Metadata {
 public:
  SimulatedMetadata(Timeline& timeline, const Network& network, MetadataCluster& cluster,
                    Process& process, Address address)
      : timeline_(timeline),
        network_(network),
        cluster_(cluster),
        process_(process),
        address_(std::move(address)) {}

  void transact(Transaction transaction, Done done) override;

 private:
  Timeline& timeline_;
  const Network& network_;
  MetadataCluster& cluster_;
  Process& process_;
  const Address address_;
  RandomStream random_ = timeline_.timing_stream("etcd for " + address_);
  Lifetime lifetime_;
};

}  // namespace ferry::simulator
