#pragma once

#include "coordinator/backup/backup_check.h"
#include "coordinator/backup/discarded_backups.h"
#include "coordinator/backup/store_needs.h"

namespace ferry {

// Puts the farm's records in its store once that has all that they need, with a pin on just that.
//
// A leader sees all the records at one moment only when it is elected, and then lists the store
// afresh. So if it knows of nothing that is lacking, it records the backup's key and ends its term,
// and whoever leads next makes the backup. Nothing is collected meanwhile.
//
// A backup gets on only while its client asks for it, so one that was refused is not made later.
// One that is given up is discarded for good, which takes no call to the store.
class BackupMaker {
 public:
  static constexpr const char* kKey = "backing-up";

  BackupMaker(LeaderContext& context, const BlobDirectory& directory, SceneLibrary& library,
              JobBoard& board, BackupCheck& check, const Election::Entries& entries);

  // Call it once the scenes and jobs have been loaded, and before any of them has changed.
  void start();

  bool is_making(const std::string& name) const {
    return attempt_ && attempt_->backup.name == name;
  }
  // While a backup is under way, it tells the client of another request to wait, and returns true.
  // One whose own client is known to have left is then given up.
  bool puts_off(const Reply& reply);
  // Begins the backup or goes on with it. The client must repeat the request until it is answered.
  void make(const pb::BackupChange& request, const Reply& reply);
  // Whether a backup that the store lists does not count, being unfinished or discarded.
  bool disowns(const std::string& key) const;
  // Call it once a backup's records have been deleted.
  void note_removal(const StoreKeys::Backup& backup);

 private:
  enum class Stage {
    kProposed,   // The term goes on until the needs are known to be met.
    kInherited,  // An earlier leader may have made it.
    kUnmade,
    kPut,  // Other nodes have read it, too.
    kEnding,
  };
  struct Attempt {
    StoreKeys::Backup backup;
    Stage stage = Stage::kProposed;
    std::optional<StoreNeeds> needs;
    std::shared_ptr<const Election::Entries> records;
    int failed_puts = 0;
    Instant next_step;  // It is Instant::max() during a step.
    Instant last_asked;
    bool is_asked_without_pause = false;
    Instant forsaken_at;  // Unless it is asked for by then.
    Lifetime lifetime;
  };

  void say_to_wait(const Reply& reply, bool awaits_its_client) const;
  void review();
  void look_for_it();
  void compare();
  void end_term();
  void put_pin_and_records();
  void put(const std::string& key, Bytes bytes, const Runtime::Task& then);
  void have_it_read(uint64_t bytes);
  void finish(const Runtime::Task& done);
  void give_up(const std::string& why);
  void end_attempt();

  LeaderContext& context_;
  const BlobDirectory& directory_;
  SceneLibrary& library_;
  JobBoard& board_;
  BackupCheck& check_;
  DiscardedBackups discarded_;
  std::unique_ptr<Attempt> attempt_;
  std::string given_up_;  // The latest one's name, until its client has been told.
  std::string why_given_up_;
  Lifetime lifetime_;
};

}  // namespace ferry
