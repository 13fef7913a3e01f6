#include "cli/options/completion.h"

#include <gmock/gmock.h>

#include "cli/program.h"

namespace ferry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Kind = Completion::Kind;

// The cursor is at the end of the line.
Completion after(const std::string& line) {
  CLI::App program;
  define_program(program);
  std::vector<std::string> words = CLI::detail::split(line + ' ', ' ');
  return complete(program, std::span(words).first(words.size() - 1), words.back());
}

std::vector<std::string> words_after(const std::string& line) {
  std::vector<std::string> words;
  for (const Completion::Word& word : after(line).words) words.push_back(word.text);
  return words;
}

TEST(Completion, OffersCommandsAndTheirOptions) {
  EXPECT_THAT(words_after("sub"), ElementsAre("submit"));
  EXPECT_THAT(words_after("farm "), ElementsAre("up", "down"));
  EXPECT_THAT(words_after("farm down --d"), ElementsAre("--dir"));
  EXPECT_THAT(words_after("diff a.exr b.exr "), ElementsAre("-h", "--help", "--ignore"));
  EXPECT_THAT(words_after("completion --"), ElementsAre("--help"));
}

TEST(Completion, OffersChoicesButNoPlaceholders) {
  EXPECT_THAT(words_after("farm up --replicas "), ElementsAre("on", "off"));
  EXPECT_THAT(words_after("token issue --role=o"), ElementsAre("operator"));
  EXPECT_THAT(words_after("render --aovs albedo,n"), ElementsAre("albedo,normal"));
  EXPECT_THAT(words_after("doctor etcd w"), ElementsAre("worker"));
  EXPECT_THAT(words_after("generate "), ElementsAre("harbor"));
  EXPECT_THAT(words_after("render --resolution "), IsEmpty());
  EXPECT_THAT(words_after("render --unknown="), IsEmpty());
}

TEST(Completion, KnowsWhereAFileBelongs) {
  EXPECT_EQ(after("submit --spp 4 --detach ").kind, Kind::kFiles);
  EXPECT_EQ(after("submit harbor ").kind, Kind::kWords);
  EXPECT_EQ(after("submit harbor --shot ").kind, Kind::kFiles);
  EXPECT_EQ(after("bake a.pbrt b.pbrt ").kind, Kind::kFiles);
  EXPECT_EQ(after("bake a.pbrt -o ").kind, Kind::kFolders);
  EXPECT_EQ(after("wait ").kind, Kind::kWords);
}

}  // namespace
}  // namespace ferry
