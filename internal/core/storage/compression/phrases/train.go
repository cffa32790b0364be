package phrases

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// Train returns a stored table for documents like these, and always the same for the same samples.
//
// A word that several samples have becomes a phrase, with the separators around it. Any other word is a field of what
// comes before it. If that is another field, the separators between the two are a phrase by themselves.
//
// A table outlives its samples. So a word that only one or two of them have is never kept, however often they repeat
// it.
func Train(samples [][]byte) []byte {
	tr := &trainer{samples: len(samples), words: make(map[string]wordCount, 1024), byKey: map[candidateKey]*candidate{}}
	texts := make([]string, len(samples))
	for i, sample := range samples {
		texts[i] = string(sample)
		tr.countWords(texts[i], i+1)
	}
	start := &candidate{kept: true}
	for _, text := range texts {
		tr.cut(text, start)
	}
	kept := tr.keepBest()
	tr.observe(start)
	return store(start, kept, chooseAlphabets(kept))
}

type trainer struct {
	samples    int
	words      map[string]wordCount
	byKey      map[candidateKey]*candidate
	candidates []*candidate
	steps      []step
}

// candidateKey has an after only for separators that stand between fields. Each dash of a UUID is then a phrase of its
// own, and knows the length of what follows it.
type candidateKey struct {
	text  string
	after *candidate
}

// candidate may become a phrase.
type candidate struct {
	candidateKey
	count int
	kept  bool

	// What follows it, if it is kept.
	uses, fields int
	symbols      symbolSet
	length       majority[int]
	next         majority[*candidate]

	number   uint16
	alphabet uint8
}

// step is a piece of a sample. It takes the first of its candidates that is kept.
type step struct {
	special, general *candidate
	field            string
}

// wordCount counts the samples that have a word, and names the last, from 1.
type wordCount struct{ samples, last int }

func (tr *trainer) countWords(text string, sample int) {
	for at := 0; at < len(text); {
		start := runEnd(text, at, false)
		at = runEnd(text, start, true)
		if count := tr.words[text[start:at]]; count.last != sample {
			tr.words[text[start:at]] = wordCount{count.samples + 1, sample}
		}
	}
}

// isCommon asks more of a number, since those repeat by chance and take few bits as fields.
func (tr *trainer) isCommon(word string) bool {
	const repeats = 3
	switch {
	case word == "":
		return false
	case '0' <= word[0] && word[0] <= '9':
		return len(word) > 3 && tr.words[word].samples >= max(repeats, tr.samples/4)
	default:
		return tr.words[word].samples >= repeats
	}
}

// cut adds the steps of one sample.
func (tr *trainer) cut(text string, start *candidate) {
	tr.steps = append(tr.steps, step{special: start, general: start})
	for at := 0; at < len(text); {
		last := &tr.steps[len(tr.steps)-1]
		wordStart := runEnd(text, at, false)
		end := runEnd(text, wordStart, true)
		switch separators, word := text[at:wordStart], text[wordStart:end]; {
		case tr.isCommon(word):
			end = runEnd(text, end, false)
			c := tr.count(candidateKey{text: text[at:end]})
			tr.steps = append(tr.steps, step{special: c, general: c})
		case separators != "":
			special := tr.count(candidateKey{separators, last.special})
			general := tr.count(candidateKey{text: separators})
			tr.steps = append(tr.steps, step{special, general, word})
		case last.field == "":
			last.field = word
		}
		at = end
	}
}

func (tr *trainer) count(key candidateKey) *candidate {
	c := tr.byKey[key]
	if c == nil {
		c = &candidate{candidateKey: key}
		tr.byKey[key] = c
		tr.candidates = append(tr.candidates, c)
	}
	c.count++
	return c
}

// keepBest returns the candidates that save most. A general one comes before the special ones that have its text.
func (tr *trainer) keepBest() (kept []*candidate) {
	saving := func(c *candidate) int {
		if c.after != nil {
			return (c.count - 1) * len(c.text)
		}
		return c.count * len(c.text)
	}
	frequent := slices.DeleteFunc(tr.candidates, func(c *candidate) bool {
		return c.count < 2 || c.after != nil && c.count < tr.samples/3
	})
	slices.SortStableFunc(frequent, func(a, b *candidate) int { return cmp.Compare(saving(b), saving(a)) })
	room := MostStoredBytes - alphabets*(1+mostSymbols+storedPhraseBytes)
	for _, c := range frequent {
		room -= storedPhraseBytes + len(c.text)
		if room < 0 || len(kept) == mostPhrases-alphabets {
			break
		}
		c.kept = true
		kept = append(kept, c)
	}
	return kept
}

// observe notes what follows each phrase.
func (tr *trainer) observe(start *candidate) {
	last := start
	for _, s := range tr.steps {
		c := s.special
		if !c.kept {
			c = s.general
		}
		if c != start && c.kept {
			last.next.vote(c)
		}
		last = c
		c.uses++
		if s.field != "" {
			c.fields++
			c.length.vote(len(s.field))
			c.symbols.add(s.field)
		}
	}
}

// hasField is false if a field is so rare that to say each time that it is empty would cost more than it saves.
func (c *candidate) hasField() bool { return c.fields > 0 && 3*c.fields >= c.uses }

func store(start *candidate, kept []*candidate, learnt []symbolSet) []byte {
	stored := []byte{byte(len(learnt))}
	for _, alphabet := range learnt {
		stored = alphabet.appendTo(append(stored, byte(alphabet.size())))
	}
	all := []*candidate{start}
	for a := anyByte; a < firstLearnt+len(learnt); a++ {
		all = append(all, &candidate{alphabet: uint8(a), length: majority[int]{leader: 3}})
	}
	all = append(all, kept...)
	for number, c := range all {
		c.number = uint16(number)
	}
	stored = binary.LittleEndian.AppendUint16(stored, uint16(len(all)))
	for _, c := range all {
		stored = append(stored, byte(len(c.text)), c.alphabet, byte(c.length.leader))
		stored = binary.LittleEndian.AppendUint16(stored, cmp.Or(c.next.leader, start).number)
		stored = append(stored, c.text...)
	}
	return stored
}

// majority finds the value that has most of the votes, if any has (Boyer and Moore, 1981).
type majority[T comparable] struct {
	leader T
	lead   int
}

func (m *majority[T]) vote(value T) {
	if m.lead == 0 {
		m.leader = value
	}
	if m.leader == value {
		m.lead++
	} else {
		m.lead--
	}
}
