#include <gtest/gtest.h>

#include "base/system/file.h"
#include "import/bake_files.h"
#include "import/recording_sink.h"
#include "shading/shot/shot_json.h"
#include "support/temporary_folder.h"

namespace ferry {
namespace {

TEST(SourceFiles, TheDraftOfAShotLetsACameraStandAtZeroOrAboveIt) {
  const testing::TemporaryFolder folder;
  const std::filesystem::path file = folder / "far.pbrt";
  write_file_atomically(file, bytes_of(std::string(R"(WorldBegin Translate 9 0 0 Shape "disk")")));
  Warnings warnings;
  SourceFiles source({&file, 1}, warnings);
  testing::RecordingSink sink;
  source.pour(sink);
  const Shot draft = parse_shot(source.draft_shots().front().json, "the draft");
  EXPECT_NO_THROW(parse_shot(R"({"camera": {"position": [0, 0, 0]}})", "shot.json", draft));
  EXPECT_NO_THROW(parse_shot(R"({"camera": {"position": [0, 1.6, 0]}})", "shot.json", draft));
}

}  // namespace
}  // namespace ferry
