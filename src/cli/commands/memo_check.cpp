#include "cli/commands/memo_check.h"

#include <cstdlib>

#include "base/system/temporary_file.h"

namespace ferry {

bool MemoCheck::agrees_with(const std::string& pushed_id) {
  const char* const is_on = std::getenv("FERRY_CHECK_MEMOS");
  if (is_on == nullptr || std::string_view(is_on) != "1" || order_.reader.count > 1) return true;
  const std::string fresh = bake_afresh();
  if (fresh == pushed_id) return true;
  std::string difference = fmt::format("its memos gave {}, and a fresh bake {}", pushed_id, fresh);
  if (difference == last_difference_) throw Failure("{}: {}", order_.path.string(), difference);
  last_difference_ = std::move(difference);
  return false;
}

std::string MemoCheck::bake_afresh() const try {
  const TemporaryDraft folder;
  Warnings warnings(order_.muted_warnings);
  return bake_files({&order_.path, 1}, folder.path() / "scene", order_.bake, warnings,
                    order_.import)
      .hex();
} catch (const BadInput& error) {
  return fmt::format("was refused: {}", error.what());
}

}  // namespace ferry
