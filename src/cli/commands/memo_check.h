#pragma once

#include "cli/commands/farm_scenes.h"

namespace ferry {

// Compares a push that replayed memos with a bake that uses none, if FERRY_CHECK_MEMOS is 1. It is
// off by default because it costs the whole reading that the memos save. The tests turn it on. Turn
// it on too if a push seems to be stale. See journal/memos-of-what-was-read.md.
class MemoCheck {
 public:
  explicit MemoCheck(const PushOrder& order) : order_(order) {}

  // If this is false, push again and ask again, since the stage may have been edited meanwhile.
  // Throws Failure if the two differ in the same way a second time.
  bool agrees_with(const std::string& pushed_id);

 private:
  std::string bake_afresh() const;

  const PushOrder& order_;
  std::string last_difference_;
};

}  // namespace ferry
