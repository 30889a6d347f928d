package policy

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cedar-policy/cedar-go/types"
)

// Limits of the policy text. They bound the stack depth of Cedar's parser.
const (
	// MaxTextSize bounds the policy text, in bytes.
	MaxTextSize = 1 << 20

	maxStatementSize  = 16 << 10 // without comments and string literals
	maxAttributeCount = 16       // in one path

	// A typical policy has 11 of operatorCharacters.
	maxNewPolicyOperatorCount = 1 << 15
	operatorCharacters        = "!&(*+,-.<=>[{|"

	spaceCharacters = " \t\n\f\r"
	// literalMark stands for a string literal in code. It is one of spaceCharacters.
	literalMark = '\f'
)

// Upper bounds of the steps of Compile, under the same conditions as those in shape.go.
const (
	textByteWork    = 10 * time.Nanosecond
	literalByteWork = 60 * time.Nanosecond
	statementWork   = 2 * time.Microsecond
	tokenWork       = 250 * time.Nanosecond
	// chainWork is added for each earlier token of the statement, up to
	// maxChainWork, because a chain of operators makes the stack deep.
	chainWork, maxChainWork = time.Nanosecond, 2 * time.Microsecond
	// foldWork is that of evaluating an operator on literals, or of the error that it gives.
	foldWork = 2 * time.Microsecond
	// containerWork is that of a set or a record, and nestingWork that of each
	// bracket or "if" that makes the stack deeper than before.
	containerWork = 6 * time.Microsecond
	nestingWork   = 25 * time.Microsecond
	// nameWork is that of an annotation or an attribute access.
	nameWork = 1500 * time.Nanosecond
)

// code is a policy text with one byte for each comment and string literal.
type code struct {
	text string
	// literalSize is the sum of the sizes of the literals, and maxLiteralSize the largest.
	literalSize, maxLiteralSize int
}

// extractCode takes linear time. A literal or a comment that does not end counts as code.
func extractCode(text string) (extracted code) {
	var output strings.Builder
	output.Grow(len(text))
	// A search that has failed would fail again from every later start before these.
	minLiteralStart, minCommentStart := 0, 0
	for offset := 0; offset < len(text); {
		replacement, size := text[offset], 1
		switch rest := text[offset:]; {
		case rest[0] == '"' && offset >= minLiteralStart:
			if end, isClosed := findLiteralEnd(rest); isClosed {
				replacement, size = literalMark, end
				extracted.literalSize, extracted.maxLiteralSize = extracted.literalSize+end, max(extracted.maxLiteralSize, end)
			} else {
				minLiteralStart = offset + end
			}
		case strings.HasPrefix(rest, "//"):
			line, _, _ := strings.Cut(rest, "\n")
			replacement, size = ' ', len(line)
		case strings.HasPrefix(rest, "/*") && offset >= minCommentStart:
			if comment, _, isClosed := strings.Cut(rest[2:], "*/"); isClosed {
				replacement, size = ' ', len(comment)+4
			} else {
				minCommentStart = len(text)
			}
		}
		output.WriteByte(replacement)
		offset += size
	}
	extracted.text = output.String()
	return extracted
}

// findLiteralEnd returns the size of the string literal that starts text, or
// the offset at which it turns out not to be one.
func findLiteralEnd(text string) (end int, isClosed bool) {
	for end = 1; end < len(text); end++ {
		switch {
		case text[end] == '"':
			return end + 1, true
		case strings.HasPrefix(text[end:], "\\\n"):
			return end, false
		case text[end] == '\\':
			end++
		}
	}
	return end, false
}

func isWordCharacter(character byte) bool {
	return character == '_' || '0' <= character && character <= '9' || 'a' <= character|0x20 && character|0x20 <= 'z'
}

func cutWord(text string) (word, rest string) {
	end := 0
	for end < len(text) && isWordCharacter(text[end]) {
		end++
	}
	return text[:end], text[end:]
}

// cutPath returns the number of steps such as ".name" with which text starts.
func cutPath(text string) (attributeCount int, rest string) {
	for rest = text; strings.HasPrefix(rest, "."); attributeCount++ {
		word, after := cutWord(strings.TrimLeft(rest[1:], spaceCharacters))
		if word == "" {
			break
		}
		rest = strings.TrimLeft(after, spaceCharacters)
	}
	return attributeCount, rest
}

// pathCounter gives the counts of cutPath for ever shorter suffixes of one text, and scans each path only once.
type pathCounter struct {
	// suffix is the last one counted. It starts with a path of stepCount steps, after which restSize bytes follow.
	suffix              string
	stepCount, restSize int
}

// countSteps needs a suffix that starts at a dot or outside the last path.
func (c *pathCounter) countSteps(suffix string) int {
	if c.stepCount > 0 && len(suffix) > c.restSize {
		c.stepCount -= strings.Count(c.suffix[:len(c.suffix)-len(suffix)], ".")
	} else {
		stepCount, rest := cutPath(suffix)
		c.stepCount, c.restSize = stepCount, len(rest)
	}
	c.suffix = suffix
	return c.stepCount
}

func hasLongPath(statement string) bool {
	for {
		start := strings.IndexByte(statement, '.')
		if start < 0 {
			return false
		}
		attributeCount, rest := cutPath(statement[start:])
		if attributeCount > maxAttributeCount {
			return true
		}
		if statement = rest; attributeCount == 0 {
			statement = rest[1:]
		}
	}
}

func checkComplexity(text string) error {
	if len(text) > MaxTextSize || !utf8.ValidString(text) {
		return fmt.Errorf("invalid policy: the text has %d bytes, expected at most %d bytes of UTF-8", len(text), MaxTextSize)
	}
	number := 0
	for statement := range strings.SplitSeq(extractCode(text).text, ";") {
		if number++; len(statement) > maxStatementSize {
			return fmt.Errorf("invalid policy: statement %d has %d bytes of code, the limit is %d", number, len(statement), maxStatementSize)
		}
		if hasLongPath(statement) {
			return fmt.Errorf("invalid policy: statement %d has a path of more than %d attributes", number, maxAttributeCount)
		}
	}
	return nil
}

// CheckNewPolicySize refuses a text with too many operators for a governance request. The
// limit does not apply to a genesis.
func CheckNewPolicySize(text string) error {
	if len(text) > MaxTextSize {
		return checkComplexity(text)
	}
	count, extracted := 0, extractCode(text).text
	for i := range len(operatorCharacters) {
		count += strings.Count(extracted, operatorCharacters[i:i+1])
	}
	if count > maxNewPolicyOperatorCount {
		return fmt.Errorf("the policy has %d of the characters %s outside strings and comments, and the limit for a proposal is %d",
			count, operatorCharacters, maxNewPolicyOperatorCount)
	}
	return nil
}

// EstimateCompileWork bounds the time of Compile(text) on one core, whether or
// not text is valid. It takes linear time itself, and returns early once the bound exceeds limit.
func EstimateCompileWork(text string, limit time.Duration) time.Duration {
	if work := time.Duration(len(text)) * textByteWork; work > limit {
		return work
	}
	// Compiling evaluates "like" on two literals, which can compare one at each offset of the other.
	const bytesPerStep = 256
	extracted := extractCode(text)
	work := time.Duration(len(text))*textByteWork + time.Duration(extracted.literalSize)*(literalByteWork+time.Duration(extracted.maxLiteralSize)/bytesPerStep*byteWork)
	var scanner workScanner
	for statement := range strings.SplitSeq(extracted.text, ";") {
		if work = min(work+statementWork+scanner.scanStatement(statement, limit-work), maxStepWork); work > limit {
			break
		}
	}
	return work + time.Duration(scanner.maxDepth)*nestingWork
}

// workScanner follows the brackets of statements without parsing them.
type workScanner struct {
	levels   []bracketLevel
	maxDepth int
}

type bracketLevel struct {
	// operandWork is that of the tokens since the last "&&", "||" or comma, and earlierWork that of the others.
	operandWork, earlierWork time.Duration
	isInCondition, isInSet   bool
	ifCount                  int
	// guardCount is the number of times that addGuards copies the contents.
	guardCount int
}

func (s *workScanner) closeLevel() {
	closed := s.levels[len(s.levels)-1]
	s.levels = s.levels[:len(s.levels)-1]
	work := closed.earlierWork + closed.operandWork
	s.levels[len(s.levels)-1].operandWork += min(work+time.Duration(closed.guardCount)*(work+containerWork), maxStepWork)
}

func (s *workScanner) scanStatement(statement string, limit time.Duration) time.Duration {
	s.levels = append(s.levels[:0], bracketLevel{})
	var paths pathCounter
	setItemCount, tokenCount, previousWord := 0, 0, ""
	for rest := statement; rest != ""; {
		level, character := &s.levels[len(s.levels)-1], rest[0]
		word, after := cutWord(rest)
		if rest = after; word == "" {
			rest = rest[1:]
		}
		if character != literalMark && strings.IndexByte(spaceCharacters, character) >= 0 {
			continue
		}
		level.operandWork += tokenWork + min(time.Duration(tokenCount)*chainWork, maxChainWork)
		if tokenCount++; time.Duration(tokenCount)*tokenWork > limit {
			return time.Duration(tokenCount) * tokenWork
		}
		if level.isInCondition && (strings.IndexByte("\f!-0123456789", character) >= 0 || word == "true" || word == "false") {
			level.operandWork += foldWork
		}
		// Compiling builds and compares the sets of literals, twice, and any two of their items can collide.
		if level.isInSet && strings.IndexByte(",[{", character) >= 0 {
			setItemCount++
			level.operandWork += time.Duration(setItemCount) * 2 * probeWork
		}
		switch {
		case word == "has":
			// The parser copies the left operand for each attribute of "a has b.c", which is exponential when nested.
			_, path := cutWord(strings.TrimLeft(rest, spaceCharacters))
			copyCount := time.Duration(min(paths.countSteps(strings.TrimLeft(path, spaceCharacters)), maxStatementSize))
			level.operandWork = min(level.operandWork+copyCount*(min(level.operandWork, maxStepWork)+copyCount*tokenWork), maxStepWork)
		case word == "if":
			level.ifCount++
			s.maxDepth = max(s.maxDepth, len(s.levels)+level.ifCount)
		case character == '@' || character == '.':
			level.operandWork += nameWork
		case character == '&' || character == '|' || character == ',':
			level.operandWork, level.earlierWork = 0, min(level.earlierWork+level.operandWork, maxStepWork)
		case character == '(' || character == '[' || character == '{':
			if character != '(' && level.isInCondition {
				level.operandWork += containerWork
			}
			s.levels = append(s.levels, bracketLevel{
				isInCondition: level.isInCondition || character == '{', isInSet: level.isInSet || character == '[', ifCount: level.ifCount,
				guardCount: len(extraSyntax[types.Path(previousWord)].prefixes),
			})
			s.maxDepth = max(s.maxDepth, len(s.levels)+level.ifCount)
		case (character == ')' || character == ']' || character == '}') && len(s.levels) > 1:
			s.closeLevel()
		}
		if previousWord = word; len(s.levels) > maxStatementSize {
			return maxStepWork
		}
	}
	for len(s.levels) > 1 {
		s.closeLevel()
	}
	return s.levels[0].earlierWork + s.levels[0].operandWork
}
