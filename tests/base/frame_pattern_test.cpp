#include "base/frame_pattern.h"

#include <gtest/gtest.h>

#include <limits>
#include <set>

namespace ferry {
namespace {

constexpr std::array kPaddedPatterns = {"####", "@@@@", "%04d",  "%4d",  "%.4d", "%04i",
                                        "$F4",  "$F04", "${F4}", "<F4>", "<f4>", "<frame4>"};
constexpr std::array kPlainPatterns = {"#",   "@",     "%d",  "%g",   "$F",      "${F}",
                                       "$FF", "${FF}", "<F>", "<FF>", "<frame>", "<Frame>"};
constexpr std::array kDecimalPatterns = {"####.##", "%07.2f"};

std::string names_at(const std::string& place, std::initializer_list<double> frames) {
  std::string names;
  for (const double frame : frames) names += FramePattern("f_" + place + ".e").at(frame) + " ";
  return names;
}

TEST(FramePattern, EachRenderersFormGivesTheSameNumber) {
  const auto frames = {7.0, -7.0, 7.5, -0.125, -0.0, 123456.0};
  for (const char* place : kPaddedPatterns) {
    EXPECT_EQ(names_at(place, frames),
              "f_0007.e f_-007.e f_0007.5.e f_-000.125.e f_0000.e f_123456.e ")
        << place;
  }
  for (const char* place : kPlainPatterns)
    EXPECT_EQ(names_at(place, frames), "f_7.e f_-7.e f_7.5.e f_-0.125.e f_0.e f_123456.e ")
        << place;
  for (const char* place : kDecimalPatterns) {
    EXPECT_EQ(names_at(place, frames),
              "f_0007.00.e f_-007.00.e f_0007.50.e f_-000.125.e f_0000.00.e f_123456.00.e ")
        << place;
  }
}

TEST(FramePattern, FarmManagersAndScriptsFormsGiveItToo) {
  for (const char* place : {"$N", "${N}", "$FRAME", "${FRAME}", "${frame}", "{frame}", "<FRAME>"})
    EXPECT_EQ(names_at(place, {7, 7.5}), "f_7.e f_7.5.e ") << place;
  for (const char* place : {"$N4", "${FRAME4}", "{frame4}", "{frame:04d}", "{Frame:04}"})
    EXPECT_EQ(names_at(place, {7, -7}), "f_0007.e f_-007.e ") << place;
  for (const char* name : {"$NAME", "$NFRAMES", "$FRAMES", "{frames}", "{frame", "{f}", "{}"})
    EXPECT_FALSE(FramePattern(name).has_place()) << name;
}

TEST(FramePattern, SoDoPythonsOtherFormatsAndDeadlinesTag) {
  for (const char* place : {"{frame:0>4}", "{0:04d}", "{:04}", "%(frame)04d", "<STARTFRAME%4>"})
    EXPECT_EQ(names_at(place, {7}), "f_0007.e ") << place;
  for (const char* place : {"%(frame)d", "<STARTFRAME>"})
    EXPECT_EQ(names_at(place, {7}), "f_7.e ") << place;
  for (const char* name : {"{0}", "{:}", "{0:}", "%(name)d", "<START>"})
    EXPECT_FALSE(FramePattern(name).has_place()) << name;
}

TEST(FramePattern, NoTwoFramesShareAName) {
  using Limits = std::numeric_limits<double>;
  const std::set<double> frames = {0,
                                   1,
                                   -1,
                                   10,
                                   1.1,
                                   1.101,
                                   1.104,
                                   1 + Limits::epsilon(),
                                   1e-7,
                                   -Limits::denorm_min(),
                                   Limits::max(),
                                   Limits::lowest()};
  for (const char* place : {"#", "####", "#.#", "%.0f", "%.2f", "%g", "$F2"}) {
    std::set<std::string> names;
    for (const double frame : frames) names.insert(FramePattern(place).at(frame));
    EXPECT_EQ(names.size(), frames.size()) << place;
  }
}

TEST(FramePattern, EveryPlaceIsFilled) {
  EXPECT_EQ(FramePattern("$F2/a##_%03d_$F4beauty<F>").at(7), "07/a07_007_0007beauty7");
  EXPECT_EQ(FramePattern("C#/a#b.###.exr").at(7), "C#/a#b.007.exr");
  EXPECT_EQ(FramePattern("frame#.exr").at(7), "frame7.exr");
}

TEST(FramePattern, OrdinaryNamesHaveNoPlace) {
  for (const char* name :
       {"",       "a.exr",  "take#2.exr",  "icon@2x.png", "ann@home",
        "a@.exr", "100%",   "50%denoised", "my%20dog",    "a%2f.exr",
        "$FPS",   "$HIP",   "$",           "${F",         "${FOO}",
        "<F",     "<UDIM>", "<",           "%.",          "%9999999999999999999999d",
        "é%é"}) {
    EXPECT_FALSE(FramePattern(name).has_place()) << name;
    EXPECT_EQ(FramePattern(name).at(1), name);
  }
}

TEST(FramePattern, OtherProgramsMarksAreToldFromOrdinaryNames) {
  for (const char* name : {"sh010%(f)04d",
                           "sh010%s.exr",
                           "f.%04ld",
                           "f.%04x",
                           "f.%4F",
                           "f.[F].exr",
                           "f_%dbeauty.exr",
                           "f.%4dx.exr",
                           "f.%s.exr",
                           "f.%(number)04d.exr",
                           "f.%FRAME%.exr",
                           "v2%04s.exr",
                           "f$Fa.exr",
                           "f.$CUE_IFRAME.exr",
                           "f.${n}.exr",
                           "f.$(FRAME).exr",
                           "f.$1.exr",
                           "f.{}.exr",
                           "f.{0}.exr",
                           "f.{{Param}}.exr",
                           "f.<ENDFRAME>.exr",
                           "f.`padzero(4)`.exr",
                           "f@.exr",
                           "f.@FRAME@x.exr",
                           "f.#4.exr",
                           "f.[frame].exr",
                           "f.????.exr",
                           "f.*.exr"}) {
    EXPECT_FALSE(FramePattern(name).has_place()) << name;
    EXPECT_NE(unexpanded_mark_in(name), "") << name;
  }
  for (const char* name : {"", "a.exr", "take#2.exr", "icon@2x.png", "ann@home", "100%.exr",
                           "50%denoised", "my%20dog", "a%2f.exr", "5$.exr", "a[2].exr", "why?",
                           "镜头@2x.exr", "café#2.exr", "take #2.exr", "caf%C3%A9.exr", "a%2Cb"}) {
    EXPECT_EQ(unexpanded_mark_in(name), "") << name;
  }
}

}  // namespace
}  // namespace ferry
