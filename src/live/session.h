#pragma once

#include "live/preview/picker.h"
#include "live/screen.h"
#include "live/shot_file/file_watcher.h"
#include "live/shot_file/light_ids.h"
#include "live/shot_file/undo_history.h"
#include "live/shot_file/unsaved_changes.h"

namespace ferry {

// One artist's work on one shot file. It holds all the state of `ferry live`, so that a page may be
// reloaded or opened twice. A change from the page or the file is made only if the result is a
// valid shot; otherwise the shot and its picture stay as they were. It is safe to share between
// threads, and is never locked while it waits for the farm.
class Session {
 public:
  static constexpr size_t kMostSnapshots = 16;

  struct Options {
    std::filesystem::path file;  // It need not exist yet.
    std::function<LoadedShot(std::string_view text)>
        read_shot;                             // Or BadInput, or SceneIsBeingRead.
    std::function<bool()> poll_named_files;    // As ShotFileCache::poll, or the source.
    std::function<void()> forget_named_files;  // See ShotFileCache::stop_watching.
    pb::SubmitRequest order;                   // See JobChain.
    std::string scene_name;
    std::optional<OcioTransform> view;
    // Like `read_shot`, but without what the command's options change, and it finds the scene
    // anew. It alone is called without the session's lock.
    std::function<LoadedShot(std::string_view text)> read_final;
    std::function<void(pb::SubmitRequest&)> name_final;  // As `ferry submit` would name its shot.
  };

  // A picture, and all that is needed to develop it without holding the session up.
  struct Print {
    Screen::Layer layer;
    Mix mix;
  };

  // Starts to render. Throws BadInput if the file is not a valid shot.
  Session(const FarmClient::Options& farm, Options options);

  // All that the page shows but the pixels. Its "version" rises with each change.
  nlohmann::json state() const;
  uint64_t version() const { return version_; }
  // It is called after each change, on any thread and with the session locked.
  void set_on_change(std::function<void()> on_change);
  // Returns the snapshot's picture, or the screen's if `snapshot` is zero. Throws BadInput if there
  // is no such snapshot.
  Print print(uint32_t snapshot, bool is_region) const;

  // Null unless there is an OpenColorIO view.
  const DisplayTable* display() const { return display_.get(); }

  // Renders the file again if it, or a file that it names, has been saved. Returns the warnings
  // that are news.
  std::vector<std::string> poll_file();

  // Keeps the final's link pointing at a coordinator that is up. It may wait for the farm.
  void follow_leader();

  // Each of these throws BadInput if it cannot be done. Changes of the same `gesture`, such as the
  // steps of one drag, are undone together. See LightIds for `lights_by_id` in a patch.
  void change(const nlohmann::json& patch, const std::string& gesture);
  void undo();
  void revert();
  void set_region(std::optional<PixelRect> region);
  // Shows only these groups, or the light with this id, or this object's glow; or else all.
  void solo(std::set<std::string> groups, uint64_t light, std::string emitter);
  // Lists only the lights whose labels have this text.
  void find_lights(std::string text);
  void add_light(const std::string& type, Vec3d target);
  void copy_light(uint64_t id);
  void delete_light(uint64_t id);
  // Queues the shot, with its unsaved changes, as an ordinary job that outlasts the session.
  // `on_taken` is called once later changes can no longer get into it.
  void submit_final(const std::function<void()>& on_taken);
  // Writes the file; or, given a name, a new file beside it.
  void save(const std::string& name);
  void take_snapshot();
  void restore_snapshot(uint32_t id);
  void drop_snapshot(uint32_t id);
  // These two answer the offer of an earlier session's unsaved changes, by the name of their file.
  void take_offer(const std::string& name);
  void decline_offer(const std::string& name);

  std::optional<Pick> pick(uint32_t x, uint32_t y);
  // Cancels its job. If there are unsaved changes, it writes them to a file beside the shot's, and
  // returns a sentence that says so. It also says if the job may go on.
  std::string close();

 private:
  struct Snapshot {
    WorkingCopy copy;
    Print frame;
    Print region;
    uint64_t typed_edits;
  };

  struct DroppedSnapshot {
    std::map<uint32_t, Snapshot>::node_type snapshot;
    int64_t undo_depth;  // As it was then. Undo brings the snapshot back from that depth.
  };

  void adopt(WorkingCopy copy);
  void adopt_undoably(WorkingCopy copy, const std::string& gesture);
  void adopt_text(const std::string& text);
  void restore_groups_refilled_since(const Shot& before);
  void summarize();
  void render();
  void read_file_if_saved();
  void warn_of(std::string notice);
  void note_unsaved(const std::string& text);
  // For a shot that is older than the file, and so may lack what has been typed there.
  void warn_of_typed_edits(std::string_view shot);
  void send_final(const std::string& text, bool lacks_file);
  void take_news(const Edit& edit, const Previewer::News& news);
  // Shows why the farm does not answer, until there is news of the job.
  void tell_of_trouble(const std::string& trouble);
  const Snapshot& snapshot(uint32_t id) const;
  void announce();

  FarmClient farm_;
  const Options options_;
  std::unique_ptr<const DisplayTable> display_;
  const WorkingCopy::Read read_ = options_.read_shot;
  mutable std::mutex mutex_;
  std::atomic<uint64_t> version_ = 0;
  std::function<void()> on_change_ = [] {};

  FileWatcher file_;
  UnsavedChanges unsaved_;
  std::string keeping_failure_;                // Why the unsaved changes are not on disk.
  std::vector<std::filesystem::path> offers_;  // Earlier sessions' unsaved changes, newest first.
  std::filesystem::path taken_offer_;          // It is removed when its changes are saved.
  std::string file_error_;
  bool has_file_gone_ = false;
  std::string notice_;  // Of changes that a save in the editor has dropped or overruled.
  std::vector<std::string> warnings_;
  WorkingCopy saved_;  // The last valid text of the file.
  WorkingCopy copy_ = saved_;
  uint64_t typed_edits_ = 0;  // How many saves in the editor have changed a value.
  UndoHistory history_;
  LightIds light_ids_;
  std::string gesture_;
  LoadedShot shot_;  // What `copy_` means.
  std::string sought_;
  nlohmann::json summary_;
  uint64_t soloed_light_ = 0;
  std::string soloed_emitter_;
  std::set<std::string> glowing_;  // The scene's, and those that a pick has found.
  nlohmann::json final_;           // The last that was submitted.
  std::string final_failure_;      // Why the last that was asked for was not.
  bool is_sending_final_ = false;
  FarmClient::Clock::time_point leader_followed_at_;
  bool is_unsaved_ = false;
  std::optional<PixelRect> region_;
  uint64_t edit_ = 0;

  Screen screen_;
  nlohmann::json progress_;
  std::map<uint32_t, Snapshot> snapshots_;
  std::deque<DroppedSnapshot> dropped_;
  uint32_t last_snapshot_ = 0;

  Picker picker_;
  Previewer previewer_;  // Last, because its threads use the rest.
};

}  // namespace ferry
