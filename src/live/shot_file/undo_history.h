#pragma once

#include <deque>

#include "live/shot_file/working_copy.h"

namespace ferry {

// What the page can go back to. Going back never undoes a save in the editor: each step is carried
// over the saves that came after it, once it is asked for.
class UndoHistory {
 public:
  static constexpr size_t kMostSteps = 100;

  bool empty() const { return steps_.empty(); }
  void push(WorkingCopy copy);
  void pop();
  // The count of steps that have been pushed and not popped, including those that it has forgotten.
  int64_t depth() const { return depth_; }
  // Another program has put `text` in the place of the file of `saved`.
  void note_edit(const WorkingCopy& saved, const std::string& text);
  WorkingCopy last(const WorkingCopy::Read& read) const;

 private:
  struct FileEdit {
    WorkingCopy before;
    std::shared_ptr<const std::string> after;
  };
  struct Step {
    WorkingCopy copy;
    std::vector<FileEdit> later_edits;
  };

  std::deque<Step> steps_;
  int64_t depth_ = 0;
};

}  // namespace ferry
