#pragma once

#include <map>
#include <set>

#include "simulator/ledger.h"
#include "simulator/process.h"
#include "store/objects/object_store.h"

namespace ferry::simulator {

// The store that all nodes share. It keeps no promise beyond those of ObjectStore, and knows which
// blobs and tile states it has intact.
class Bucket {
 public:
  using Answer = ObjectStore::Answer;

  explicit Bucket(Timeline& timeline) : timeline_(timeline) {}

  const std::map<std::string, Bytes>& objects() const { return objects_; }
  void put(const std::string& key, Bytes bytes);
  Answer get(const std::string& key, std::optional<ObjectStore::Range> range);
  Answer list(const std::string& prefix, const std::string& after);
  void remove(const std::string& key);
  // Damages or loses a part or a pack for good.
  void spoil(const std::string& key);

  // Puts a call in the server's queue, and returns how long it is there. The server does not notice
  // that a caller has given up.
  Duration enqueue();

  bool has(Ledger::Item item) const { return copies_.contains(item); }
  bool has_but_for_faults(Ledger::Item item) const { return has(item) || robbed_.contains(item); }

  bool is_down = false;
  bool hangs = false;
  bool is_full = false;
  bool refuses_removals = false;
  Duration delay{};
  Duration service_time{};  // Of each call. It serves one at a time.
  Duration longest_wait{};
  float doubt = 0;     // The chance that a call fails, and yet may take effect, even much later.
  float garbling = 0;  // The chance that a read gives wrong bytes.
  std::set<std::string> cut_off;              // The machines that cannot reach it.
  std::map<std::string, uint64_t> bytes_put;  // This and the next are by key.
  std::map<std::string, uint64_t> bytes_got;

 private:
  // Reads again the blob or pack that the key is of. Returns the items that it had before.
  std::vector<Ledger::Item> take_stock(const std::string& key);

  Timeline& timeline_;
  RandomStream random_ = timeline_.timing_stream("bucket");
  std::map<std::string, Bytes> objects_;
  std::map<std::string, std::vector<Ledger::Item>> items_;  // By the key of a pack or a first part.
  std::multiset<Ledger::Item> copies_;
  std::set<Ledger::Item> robbed_;
  Time busy_until_{};
};

// One process's connection to the bucket.
class SimulatedObjectStore final : public ObjectStore {
 public:
  SimulatedObjectStore(Timeline& timeline, Bucket& bucket, Process& process, std::string machine)
      : timeline_(timeline), bucket_(bucket), process_(process), machine_(std::move(machine)) {}

  void put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) override;
  void get(std::string key, std::optional<Range> range, Done done) override;
  void list(std::string prefix, std::string after, Done done) override;
  void remove(std::string key, Done done) override;

 private:
  // The effect may outlive the process.
  void call(const std::function<Answer(Bucket&)>& effect, Done done);

  Timeline& timeline_;
  Bucket& bucket_;
  Process& process_;
  const std::string machine_;
  RandomStream random_ = timeline_.timing_stream("store for " + machine_);
  Lifetime lifetime_;
};

}  // namespace ferry::simulator
