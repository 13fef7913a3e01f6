#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "cli/options/farm_option.h"
#include "cli/options/shot_options.h"
#include "client/scene_outline.h"
#include "live/loaded_shot.h"

namespace ferry {

// The scene that `ferry live` lays its shot file over. A source file is read as that shot asks, and
// so again when the shot's shutter is edited, or when any of the source's files is saved.
//
// `poll` and `read` are called with the session locked, and never wait for a source or for the
// farm. That is left to `keep_up` and `read_anew`, which are called on other threads.
class SessionScene {
 public:
  struct Options {
    std::string scene;
    ImportOptions import;
    ShotOptions shot;
    FarmOption farm;
  };

  // The options must outlive it. Throws if the scene cannot be found or pushed.
  explicit SessionScene(const Options& options);

  const std::filesystem::path& shot_file() const { return shot_file_; }

  // Takes up what has been pushed since the last call, and returns whether the shot must be read
  // again. Throws, once, why a push has failed.
  bool poll();
  // Returns what the text means, with its images still named by their paths. Throws BadInput, or
  // SceneIsBeingRead if the text needs a reading that `keep_up` has yet to make.
  LoadedShot read(const ShotText& text);

  // Pushes the source if it is out of date, or if `read` has missed a reading. After a failure it
  // tries again later, since the farm may be away.
  void keep_up();
  // As `read`, but without the command's shot options, and over the scene as it is now.
  LoadedShot read_anew(const ShotText& text);

 private:
  using Clock = FarmClient::Clock;

  // The scene, as some options of import give it.
  struct Version {
    ImportOptions import;
    SceneOutline outline;
    std::shared_ptr<const LiveScene> scene;
    Clock::time_point used_at;
  };

  bool serves(const Version& version, const ImportOptions& wanted) const;
  LoadedShot lay_over(const Version& version, const ShotOptions& given, const ShotText& text) const;
  bool is_source_out_of_date();
  Version find_and_offer(const ImportOptions& import, bool outdates_others);
  Version find(const ImportOptions& import);

  const Options& options_;
  const bool is_source_;
  std::atomic<bool> is_animated_ = false;
  std::filesystem::path shot_file_;

  // The last that was used is first. There are several while the file, the page and its snapshots
  // differ in their shutters. The session's lock guards them.
  std::list<Version> versions_;
  bool is_awaited_ = true;  // Whether the next version is news, even if its scene is the same.

  std::mutex news_mutex_;  // It is held only briefly, for the members of this paragraph.
  ImportOptions wanted_;   // By the last `read`.
  std::optional<ImportOptions> missed_;
  std::list<Version> offered_;
  bool are_others_outdated_ = false;
  std::exception_ptr trouble_;

  std::mutex finding_;  // It is held for each `find`, and for all below.
  FileVersions files_;
  Clock::time_point look_at_;
  std::optional<Clock::time_point> retry_at_;
  std::chrono::seconds pause_{0};
};

}  // namespace ferry
