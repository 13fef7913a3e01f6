#include "coordinator/common/record_kinds.h"

namespace ferry {
namespace {

constexpr RecordKind kKinds[] = {
    // What people have stored.
    {.prefix = "scenes/", .is_copied = true, .is_restored = true},
    {.prefix = "standing/", .is_copied = true, .is_restored = true},
    {.prefix = "filters/", .is_restored = true},
    {.prefix = "names/", .is_copied = true, .is_restored = true},
    {.prefix = "scene-changes", .is_copied = true, .is_restored = true},
    {.prefix = "jobs/", .is_copied = true, .is_restored = true},
    {.prefix = "counts/", .is_restored = true},
    {.prefix = "shots/", .is_restored = true},
    {.prefix = "sequences/", .is_copied = true, .is_restored = true},
    {.prefix = "reels/", .is_copied = true, .is_restored = true},
    {.prefix = "digests/", .is_copied = true, .is_restored = true},
    {.prefix = "clock", .is_restored = true},
    // What is known of the objects in the folder.
    {.prefix = "condemned", .is_restored = true},
    {.prefix = "doubted", .is_restored = true},
    {.prefix = "disowned/", .is_restored = true},
    // What either farm has done for good.
    {.prefix = "revoked/", .is_copied = true, .is_restored = true, .is_kept = true},
    {.prefix = "numbers/", .is_restored = true, .is_kept = true},
    // What is about the old farm's machines, and their copies of its changes.
    {.prefix = "workers/", .is_copied = true},
    {.prefix = "history"},
    {.prefix = "stamps/"},
    {.prefix = "backing-up"},
    {.prefix = "discarded-backups"},
    {.prefix = "arriving"},
    {.prefix = "inheriting"},
    {.prefix = "replaced-by"},
    {.prefix = "strays/"},
    // What is about the new farm's coordinators, and what the Restorer writes last.
    {.prefix = "stores/", .is_kept = true},
    {.prefix = "outputs/", .is_kept = true},
    {.prefix = "farm", .is_kept = true},
    {.prefix = "claiming", .is_kept = true},
    {.prefix = "restoring", .is_kept = true},
    {.prefix = "founded-as", .is_kept = true},
    {.prefix = "restored", .is_kept = true},
};

}  // namespace

std::optional<RecordKind> kind_of_record(std::string_view key) {
  for (const RecordKind& kind : kKinds) {
    if (kind.prefix.ends_with('/') ? key.starts_with(kind.prefix) : key == kind.prefix) return kind;
  }
  return std::nullopt;
}

}  // namespace ferry
