#pragma once

#include <map>

#include "protocol/stored/store_keys.h"
#include "store/objects/object_store.h"

namespace ferry {

// A node's way to the farm's store, whose location it learns only from the farm. It keeps track of
// what goes wrong. It makes no call unless it has lately seen the farm's marker, or a folder that
// is not mounted would seem to take objects, and to have lost all the others.
//
// S3 fails a few calls as a matter of course, and asks that they be repeated. So a call that is
// quickly found kUnavailable is made again for a moment, or once if that trouble has lasted.
// An attempt that failed may take effect even after a later one has succeeded.
class StoreLink final : public ObjectStore {
 public:
  StoreLink(Runtime& runtime, OpenStore open) : runtime_(runtime), open_(std::move(open)) {}

  // An empty location changes nothing.
  void open(const std::string& location);
  const std::string& location() const { return location_; }
  // Backups are outside the folders of all farms, so calls for them need this farm's marker.
  void set_farm(uint64_t farm) { own_marker_ = StoreKeys(farm).marker(); }
  bool is_open() const { return !stores_.empty(); }

  void put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) override;
  // Makes one attempt, so nothing is on its way once it has succeeded.
  void put_once(const std::string& key, std::shared_ptr<const Bytes> bytes, Done done);
  void get(std::string key, std::optional<Range> range, Done done) override;
  void list(std::string prefix, std::string after, Done done) override;
  void remove(std::string key, Done done) override;

  // A call that takes longer shows that the store has a queue. That is a second, or more if even
  // the quickest calls have lately been slow, since the store may only be far away.
  Duration prompt_time() const;
  // How long to wait before asking again what has not been answered: at least `least`, and longer
  // while the store's answers are slow, since more calls would only lengthen its queue.
  Duration patience(Duration least) const;

  void note_damage(const std::string& key);
  // What has been going wrong for a few seconds, for people, or an empty string.
  std::string trouble() const;
  // Whether a read is sure to fail, or to wait for long.
  bool cannot_read() const { return lasts(probing_) || hangs(); }
  bool cannot_list() const { return lasts(listing_) || cannot_read(); }

 private:
  struct Trouble {
    std::string why;
    Instant since;
    Instant last;
  };
  struct Call {
    Trouble* trouble;
    std::function<void(Done)> make;
    Done done;
    bool may_be_repeated = true;
    uint32_t failures = 0;
  };

  std::string marker_for(const std::string& key) const;
  void submit(const std::string& key, Call call);
  void start(Call call);
  void probe_soon(const StoreKeys& keys);
  bool lasts(const Trouble& trouble) const;
  bool hangs() const;
  void note(Trouble& trouble, const std::string& why);

  Runtime& runtime_;
  const OpenStore open_;
  // One that the farm has moved from is kept, since its calls must still end.
  std::map<std::string, std::unique_ptr<ObjectStore>> stores_;
  ObjectStore* store_ = nullptr;
  std::string location_;
  std::string own_marker_;
  std::string why_closed_ = "this node has not been told where the store is";
  Instant marker_seen_;
  Instant object_seen_ = marker_seen_;
  Instant marker_asked_for_;
  std::vector<Call> awaiting_the_marker_;
  size_t under_way_ = 0;
  Duration quickest_{};  // Of the calls that have lately succeeded.
  Instant quickest_at_;
  Instant last_progress_;       // When a call last ended, or began on an idle link.
  Trouble finding_the_marker_;  // The calls that wait for it tell of that.
  Trouble reading_;
  Trouble listing_;
  Trouble probing_;
  bool is_probing_ = false;
  Trouble writing_;
  Trouble removing_;
  Trouble damage_;
};

}  // namespace ferry
